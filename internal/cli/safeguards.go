package cli

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

// A safeguard is a variable that restricts a change. A command applies it or refuses to run, and never ignores it.
// The lists name the exceptions, so a new command refuses by default.
var (
	// readOnlyCommandNames change neither a cell nor a local file, and run no command of the user.
	readOnlyCommandNames = []string{
		"get", "get-files", "stat", "ls", "watch", "status", "top", "diff", "history retentions", "history admin",
		"locks ls", "locks show", "locks history", "locks check", "session ls", "session show",
		"shards ls", "shards show", "shards owners", "member list", "member check-stop", "acl ls", "quota show",
		"backup verify", "cert show", "drill ls", "drill show", "drill compare",
	}
	// builtInCommandNames are the commands that cobra adds. They only print.
	builtInCommandNames = []string{"help", "completion", cobra.ShellCompRequestCmd}

	// fileSafeguardFlags apply to each command that changes files in a cell, which is one with --sequencer.
	fileSafeguardFlags = []string{"if-revision", "if-absent", "if-exists", "request-id", "atomic"}
	// impliedSafeguardsByCommand hold without a flag. "rm" checks "atomic" again for a tree.
	impliedSafeguardsByCommand = map[string][]string{"put": {"atomic"}, "txn": {"atomic"}, "rm": {"atomic", "if-exists"}}
)

// checkSafeguards fails if the environment has a safeguard that command would ignore.
func checkSafeguards(command *cobra.Command) error {
	name := getCommandName(command)
	firstWord, _, _ := strings.Cut(name, " ")
	isBuiltIn := slices.Contains(builtInCommandNames, firstWord)
	if isBuiltIn || command.HasSubCommands() || slices.Contains(readOnlyCommandNames, name) {
		return nil
	}
	flagNames := []string{"dry-run"}
	if command.Flags().Lookup("sequencer") != nil {
		flagNames = append(flagNames, fileSafeguardFlags...)
	}
	for _, flagName := range flagNames {
		hasFlag := command.Flags().Lookup(flagName) != nil && hasVariable(command, flagName)
		if hasFlag || slices.Contains(impliedSafeguardsByCommand[name], flagName) {
			continue
		}
		if err := refuseSafeguard(name, flagName); err != nil {
			return err
		}
	}
	return nil
}

// refuseSafeguard fails if the variable of flagName is set. An invalid Boolean, such as "yes", counts as set.
func refuseSafeguard(commandName, flagName string) error {
	variableName := getVariableName(flagName)
	value, isSet := os.LookupEnv(variableName)
	if !slices.Contains(guardFlagNames, flagName) {
		value = strings.TrimSpace(value)
		isTrue, err := strconv.ParseBool(value)
		isSet = value != "" && (isTrue || err != nil)
	}
	if !isSet {
		return nil
	}
	err := newUsageError("%s is set, but %q has no --%s, so it was not run", variableName, commandName, flagName)
	return addHint(err, "To run it without that safeguard, use 'env -u "+variableName+" lockcell ...'.")
}
