// Package shellword formats text as words of a POSIX shell.
package shellword

import (
	"strings"
	"unicode"
)

// Quote returns word as one literal word of a POSIX shell.
func Quote(word string) string {
	isSpecial := func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) &&
			!strings.ContainsRune("+,-./:=@_", character)
	}
	if word != "" && !strings.ContainsFunc(word, isSpecial) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

// Join returns the command line that has words as its arguments.
func Join(words []string) string {
	quoted := make([]string, len(words))
	for index, word := range words {
		quoted[index] = Quote(word)
	}
	return strings.Join(quoted, " ")
}
