package report

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/base/shellword"
	"github.com/rookline/lockcell/internal/drill/history"
)

// CommandSummary counts the processes of the user's command by how they ended.
type CommandSummary struct {
	Arguments []string              `json:"arguments"`
	Succeeded int                   `json:"succeeded"`
	Failed    int                   `json:"failed"`
	Killed    int                   `json:"killed"`
	Exits     []history.CommandExit `json:"exits"`
}

// controlPattern matches the color sequences of a terminal, and every control character but tab and line feed.
var controlPattern = regexp.MustCompile(`\x1b\[[0-9;]*[A-Za-z]|[^\P{Cc}\t\n]`)

func summarizeCommand(run *history.Run) CommandSummary {
	counts, exits := map[history.CommandOutcome]int{}, []history.CommandExit{}
	for _, exit := range run.CommandExits {
		counts[exit.Outcome]++
		exit.Output = controlPattern.ReplaceAllString(exit.Output, "")
		exits = append(exits, exit)
	}
	return CommandSummary{
		Arguments: append([]string{}, run.Command...), Exits: exits,
		Succeeded: counts[history.CommandSucceeded], Failed: counts[history.CommandFailed], Killed: counts[history.CommandKilled],
	}
}

// FormatLine returns the command as a shell would read it.
func (c CommandSummary) FormatLine() string { return shellword.Join(c.Arguments) }

// ListFailedExits returns the exits that fail the drill, the earliest first.
func (c CommandSummary) ListFailedExits() []history.CommandExit {
	return slices.DeleteFunc(slices.Clone(c.Exits), func(exit history.CommandExit) bool { return exit.Outcome != history.CommandFailed })
}

func (c CommandSummary) listFailures() (failures []string) {
	for _, exit := range c.ListFailedExits() {
		failures = append(failures, fmt.Sprintf("copy %d of the command failed: %s, see %s", exit.Index, exit.Status, exit.Log))
	}
	return failures
}

// writeFailures shows the output of only the first failed copy.
func (c CommandSummary) writeFailures(output io.Writer) {
	for index, failure := range c.listFailures() {
		fmt.Fprintln(output, failure)
		if index == 0 {
			text := "$ " + c.FormatLine() + "\n" + cmp.Or(c.ListFailedExits()[0].Output, "(no output)")
			fmt.Fprintln(output, "  "+strings.ReplaceAll(text, "\n", "\n  "))
		}
	}
}
