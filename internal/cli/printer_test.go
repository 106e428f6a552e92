package cli

import (
	"os/exec"
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/shellword"
)

var specialTexts = []string{"\x1b]0;title\a", "a\r\nb\tc", "\u009b31m", "\u202egnp.exe", "\x7f", "\U000e0001", `'$(echo x)' "a" \ *`, ""}

func requirePrintable(t *testing.T, output string) {
	t.Helper()
	isControl := func(character rune) bool { return !unicode.IsPrint(character) && character != '\n' }
	require.False(t, strings.ContainsFunc(output, isControl), "%q", output)
}

func TestOutputHasNoControlCharacters(t *testing.T) {
	require.Equal(t, `ü 日本 "a" \x1b \xff \n`, escapeText("ü 日本 \"a\" \x1b \xff \n"))
	for _, text := range specialTexts {
		requirePrintable(t, escapeText(text))
		requirePrintable(t, string(formatJSON(text)))
		require.Equal(t, text, parseOutput[string](t, string(formatJSON(text))))
	}
}

func TestQuotedWordsAreLiteral(t *testing.T) {
	for _, text := range specialTexts {
		output, err := exec.Command("sh", "-c", "printf '[%s]' "+shellword.Quote(text)).Output()
		require.NoError(t, err)
		require.Equal(t, "["+text+"]", string(output))
	}
}
