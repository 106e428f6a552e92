package cli

import (
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const completionTimeout = 2 * time.Second

// completeArgument completes the next argument according to its name in the usage line.
func (i *invocation) completeArgument(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
	names := strings.Fields(command.Use)[1:]
	if len(arguments) >= len(names) {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	switch strings.Trim(names[len(arguments)], "[]") {
	case "PATH":
		return i.completePath(prefix), cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
	case "FILE", "DIRECTORY":
		return nil, cobra.ShellCompDirectiveDefault
	default:
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
}

// completePath returns the paths that start with prefix, from the first page of its directory.
func (i *invocation) completePath(prefix string) []string {
	if applyEnvironment(i.command.Flags()) != nil || i.resolveFlags() != nil {
		return nil
	}
	defer i.close()
	i.timeout = completionTimeout
	directory := path.Dir("/" + prefix)
	response, _ := i.execute(&wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{Path: directory}}})
	var candidates []string
	for _, entry := range response.GetDirectory().GetEntries() {
		candidate := path.Join(directory, entry.GetName())
		if entry.GetIsDirectory() {
			candidate += "/"
		}
		// Bash expands the candidates, so a name such as $(COMMAND) must never be offered.
		if strings.HasPrefix(candidate, prefix) && quoteForShell(candidate) == candidate {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}
