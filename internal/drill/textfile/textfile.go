// Package textfile reads the line-oriented files of a drill: scripts and inventories.
package textfile

import (
	"fmt"
	"io"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxFileBytes = 1 << 20
	maxLineBytes = 1024
)

// Line is a line that is not empty, without its comment and surrounding white space.
type Line struct {
	// Number starts at 1.
	Number int
	Text   string
}

// ReadLines returns the lines of source. "#" starts a comment. name appears in errors.
func ReadLines(name string, source io.Reader) ([]Line, error) {
	decoded := transform.NewReader(source, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
	content, err := io.ReadAll(io.LimitReader(decoded, maxFileBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("%s: the file exceeds the limit of %d bytes", name, maxFileBytes)
	}
	var lines []Line
	normalized := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	for index, text := range strings.Split(normalized, "\n") {
		text, _, _ = strings.Cut(text, "#")
		if text = strings.TrimSpace(text); len(text) > maxLineBytes {
			return nil, fmt.Errorf("%s:%d: the line exceeds the limit of %d bytes", name, index+1, maxLineBytes)
		}
		if text != "" {
			lines = append(lines, Line{Number: index + 1, Text: text})
		}
	}
	return lines, nil
}
