// Package doctest runs the shell transcripts and the Go samples in a Markdown file.
//
// A transcript is a code block marked "console". A line that starts with "$ " is a command, which
// continues after a trailing backslash or on a line that starts with "> ". The lines up to the next
// command are its output, in which "..." matches any text, and whitespace, timestamps and numbers of
// 16 digits match any others.
package doctest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

const outputSeparator = "\x1e"

type example struct {
	command        string
	expectedOutput string
}

// RunTranscripts runs all commands of the file in one bash process, in an empty directory, and checks
// their output. cell stands in for "lockcell dev": it is in LOCKCELL_ENDPOINTS, and its addresses
// replace those of the default ports on localhost.
func RunTranscripts(t *testing.T, markdownPath string, cell *celltest.Cell) {
	t.Helper()
	RunTranscript(t, replaceDevAddresses(ReadCodeBlocks(t, markdownPath, "console"), cell),
		"LOCKCELL_ENDPOINTS="+strings.Join(cell.Endpoints(), ","))
}

// RunTranscript is RunTranscripts for a text, with the further environment variables. It kills the processes that the
// commands leave running.
func RunTranscript(t *testing.T, transcript string, variables ...string) {
	t.Helper()
	examples := parseExamples(transcript)
	require.NotEmpty(t, examples)

	var script strings.Builder
	for _, example := range examples {
		// The next command may print $?.
		fmt.Fprintf(&script, "%s\nlast_status=$?; printf '%s'; (exit $last_status)\n", example.command, outputSeparator)
	}
	shell := exec.CommandContext(celltest.NewContext(t), celltest.FindProgram(t, "bash"), "-c",
		script.String()+"exit 0")
	shell.Dir, shell.WaitDelay = t.TempDir(), time.Second
	shell.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	shell.Env = append(append(os.Environ(), variables...),
		"PATH="+filepath.Dir(celltest.GetBinary(t))+":"+os.Getenv("PATH"),
		"no_proxy=*")
	output, err := shell.CombinedOutput()
	if shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // The group is usually empty.
	}
	require.NoError(t, err, "%s", output)

	actualOutputs := strings.Split(string(output), outputSeparator)
	require.Len(t, actualOutputs, len(examples)+1)
	for index, example := range examples {
		assert.Regexp(t, buildPattern(example.expectedOutput), normalizeOutput(actualOutputs[index]), "$ %s",
			example.command)
	}
}

// ReadCodeBlocks returns the concatenated code blocks that are marked with language.
func ReadCodeBlocks(t *testing.T, markdownPath, language string) string {
	t.Helper()
	markdown, err := os.ReadFile(markdownPath)
	require.NoError(t, err)
	code := joinMatches("(?ms)^```"+language+"\n(.*?)\n```", string(markdown))
	require.NotEmpty(t, code, "%s has no %s block", markdownPath, language)
	return code
}

// joinMatches concatenates the first group of each match of pattern, each followed by a newline.
func joinMatches(pattern, text string) string {
	var joined strings.Builder
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		joined.WriteString(match[1] + "\n")
	}
	return joined.String()
}

func replaceDevAddresses(text string, cell *celltest.Cell) string {
	const firstClientPort, firstHTTPPort = 7401, 7501
	for index, replica := range cell.Replicas {
		text = strings.ReplaceAll(text, fmt.Sprintf("localhost:%d", firstClientPort+index), replica.ClientAddress)
		text = strings.ReplaceAll(text, fmt.Sprintf("localhost:%d", firstHTTPPort+index), replica.HTTPAddress)
	}
	return text
}

func parseExamples(transcript string) []example {
	var examples []example
	transcript = strings.NewReplacer("\\\n", "", "\n> ", " ").Replace(strings.TrimPrefix(transcript, "$ "))
	for text := range strings.SplitSeq(transcript, "\n$ ") {
		command, output, _ := strings.Cut(text, "\n")
		examples = append(examples, example{command: command, expectedOutput: output})
	}
	return examples
}

var variablePattern = regexp.MustCompile(`\d{16}|\d{4}-\d\d-\d\dT[\d:.]+Z`)

func normalizeOutput(output string) string {
	return variablePattern.ReplaceAllString(strings.Join(strings.Fields(output), " "), "N")
}

func buildPattern(expectedOutput string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(normalizeOutput(expectedOutput)), regexp.QuoteMeta("..."), ".*") +
		"$"
}
