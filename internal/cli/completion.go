package cli

import (
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/base/shellword"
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
	case "GROUP":
		return i.completeGroup(prefix), cobra.ShellCompDirectiveNoFileComp
	case "FILE", "DIRECTORY":
		return nil, cobra.ShellCompDirectiveDefault
	default:
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
}

// readForCompletion returns nil after any error.
func (i *invocation) readForCompletion(request *wire.Request) *wire.Response {
	if applyEnvironment(i.command) != nil || i.resolveFlags() != nil {
		return nil
	}
	defer i.close()
	i.timeout = completionTimeout
	response, _ := i.execute(request)
	return response
}

// isCompletion excludes a name such as $(COMMAND), because Bash expands the candidates.
func isCompletion(candidate, prefix string) bool {
	return strings.HasPrefix(candidate, prefix) && shellword.Quote(candidate) == candidate
}

func (i *invocation) completeGroup(prefix string) (candidates []string) {
	response := i.readForCompletion(&wire.Request{Operation: &wire.Request_ListGroups{ListGroups: &wire.ListGroups{Path: path.Dir("/" + prefix)}}})
	for _, group := range response.GetGroups().GetGroups() {
		if isCompletion(group.GetPath(), prefix) {
			candidates = append(candidates, group.GetPath())
		}
	}
	return candidates
}

// completePath returns the paths that start with prefix, from the first page of its directory.
func (i *invocation) completePath(prefix string) []string {
	directory := path.Dir("/" + prefix)
	response := i.readForCompletion(&wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{Path: directory}}})
	var candidates []string
	for _, entry := range response.GetDirectory().GetEntries() {
		candidate := path.Join(directory, entry.GetName())
		if entry.GetIsDirectory() {
			candidate += "/"
		}
		if isCompletion(candidate, prefix) {
			candidates = append(candidates, candidate)
		}
	}
	return candidates
}
