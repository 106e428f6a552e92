// Package drills embeds the standard drill scripts, so that an installed binary can run them.
package drills

import (
	"embed"
	"fmt"
	"strings"
)

// Extension ends the file name of a script.
const Extension = ".drill"

//go:embed *.drill
var files embed.FS

// ListNames returns the names of the standard drills in alphabetical order.
func ListNames() []string {
	entries, _ := files.ReadDir(".") // the root of an embed.FS always exists
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = strings.TrimSuffix(entry.Name(), Extension)
	}
	return names
}

// Read returns a script, given as NAME, NAME.drill or drills/NAME.drill.
func Read(name string) ([]byte, error) {
	source, err := files.ReadFile(strings.TrimSuffix(strings.TrimPrefix(name, "drills/"), Extension) + Extension)
	if err != nil {
		return nil, fmt.Errorf("%q is not a standard drill (%s)", name, strings.Join(ListNames(), ", "))
	}
	return source, nil
}

// GetSummary returns the comment on the first line of a standard drill.
func GetSummary(name string) string {
	source, _ := Read(name)
	firstLine, _, _ := strings.Cut(string(source), "\n")
	return strings.TrimPrefix(firstLine, "# ")
}
