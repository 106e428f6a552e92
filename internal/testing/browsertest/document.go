package browsertest

import (
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"
)

// Element is a node of a page's DOM, after the page has loaded and its scripts have run.
type Element struct{ node *html.Node }

// LoadFile is Load for a local file.
func LoadFile(t testing.TB, path string) Element {
	t.Helper()
	return Load(t, (&url.URL{Scheme: "file", Path: path}).String())
}

// Load returns the document at pageURL, which must be a file or on a loopback address.
func Load(t testing.TB, pageURL string) Element {
	t.Helper()
	browser := Start(t)
	browser.Navigate(pageURL)
	browser.SaveScreenshot("page")
	document, err := html.Parse(strings.NewReader(browser.Evaluate("document.documentElement.outerHTML")))
	require.NoError(t, err)
	return Element{document}
}

// FindAll returns the descendants named tagName, in document order.
func (e Element) FindAll(tagName string) (elements []Element) {
	for node := range e.node.Descendants() {
		if node.Type == html.ElementNode && node.Data == tagName {
			elements = append(elements, Element{node})
		}
	}
	return elements
}

// GetAttribute returns the value of the attribute name, or "" if it is absent.
func (e Element) GetAttribute(name string) string {
	for _, attribute := range e.node.Attr {
		if attribute.Key == name {
			return attribute.Val
		}
	}
	return ""
}

// GetText returns the words of all text nodes outside scripts and style sheets, joined by spaces.
func (e Element) GetText() string {
	var words []string
	for node := range e.node.Descendants() {
		if node.Type == html.TextNode && node.Parent.Data != "script" && node.Parent.Data != "style" {
			words = append(words, strings.Fields(node.Data)...)
		}
	}
	return strings.Join(words, " ")
}
