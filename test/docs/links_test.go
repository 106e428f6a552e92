package docs_test

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#+ (.*)`)
	// punctuationPattern matches the characters of a heading that its anchor omits.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestRelativeLinksResolve(t *testing.T) {
	linkCount := 0
	for _, page := range listMarkdownFiles(t) {
		prose := codeSpanPattern.ReplaceAllString(readProse(t, page), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			link, err := url.Parse(match[1])
			require.NoError(t, err, page)
			if !link.IsAbs() {
				checkLink(t, page, link)
				linkCount++
			}
		}
	}
	require.Positive(t, linkCount)
}

func checkLink(t *testing.T, page string, link *url.URL) {
	t.Helper()
	target := page
	if link.Path != "" {
		target = filepath.Join(filepath.Dir(page), link.Path)
	}
	if _, err := os.Stat(target); err != nil {
		t.Errorf("%s links to %s: %v", page, link, err)
	} else if link.Fragment != "" && filepath.Ext(target) == ".md" {
		assert.Contains(t, listAnchors(readProse(t, target)), link.Fragment, "%s links to %s", page, link)
	}
}

func listMarkdownFiles(t *testing.T) []string {
	t.Helper()
	skippedDirectories := []string{".git", ".venv", "bin", "dist", "drill-output", "node_modules"}
	var paths []string
	require.NoError(t, filepath.WalkDir(repositoryRoot, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(skippedDirectories, entry.Name()):
			return fs.SkipDir
		case filepath.Ext(path) == ".md":
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// readProse returns a Markdown file without its code blocks.
func readProse(t *testing.T, path string) string {
	t.Helper()
	markdown, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(markdown), "")
}

func listAnchors(markdown string) []string {
	var anchors []string
	for _, match := range headingPattern.FindAllStringSubmatch(markdown, -1) {
		words := punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}
