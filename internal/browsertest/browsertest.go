// Package browsertest loads pages in headless Chromium for tests. A test that uses it is skipped if
// Chromium is not installed.
package browsertest

import (
	"bytes"
	"context"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/html"
)

// ScreenshotDirectoryVariable names the environment variable that makes Load also save a screenshot,
// named after the test, in that directory.
const ScreenshotDirectoryVariable = "LOCKCELL_SCREENSHOT_DIR"

const browserTimeout = 2 * time.Minute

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
	document, err := html.Parse(bytes.NewReader(runBrowser(t, "--dump-dom", pageURL)))
	require.NoError(t, err)
	if directory := os.Getenv(ScreenshotDirectoryVariable); directory != "" {
		runBrowser(t, "--screenshot="+filepath.Join(directory, url.PathEscape(t.Name())+".png"), pageURL)
	}
	return Element{document}
}

func runBrowser(t testing.TB, action, pageURL string) []byte {
	t.Helper()
	program, err := exec.LookPath("chromium")
	if err != nil {
		t.Skipf("this test needs Chromium: %v", err)
	}
	arguments := []string{
		"--headless", "--disable-gpu", "--hide-scrollbars", "--window-size=1200,2200", "--user-data-dir=" + t.TempDir(),
		"--disable-background-networking", "--no-proxy-server",
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium's sandbox does not start as root
	}
	ctx, cancel := context.WithTimeout(t.Context(), browserTimeout)
	defer cancel()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(ctx, program, append(arguments, action, pageURL)...)
	command.Stderr, command.WaitDelay = &diagnostics, browserTimeout
	output, err := command.Output()
	require.NoError(t, err, "chromium %s %s: %s", action, pageURL, &diagnostics)
	return output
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
