package report

import (
	"fmt"

	"github.com/rookline/lockcell/internal/drill/history"
)

// CommandSummary counts the processes of the user's command by how they ended.
type CommandSummary struct {
	Succeeded int                   `json:"succeeded"`
	Failed    int                   `json:"failed"`
	Killed    int                   `json:"killed"`
	Exits     []history.CommandExit `json:"exits"`
}

func summarizeCommand(run *history.Run) CommandSummary {
	counts := map[history.CommandOutcome]int{}
	for _, exit := range run.CommandExits {
		counts[exit.Outcome]++
	}
	return CommandSummary{counts[history.CommandSucceeded], counts[history.CommandFailed], counts[history.CommandKilled], append([]history.CommandExit{}, run.CommandExits...)}
}

func (c *CommandSummary) listFailures() (failures []string) {
	for _, exit := range c.Exits {
		if exit.Outcome == history.CommandFailed {
			failures = append(failures, fmt.Sprintf("copy %d of the command failed: %s, see %s", exit.Index, exit.Status, exit.Log))
		}
	}
	return failures
}
