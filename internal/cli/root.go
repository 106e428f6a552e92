// Package cli implements the commands of the lockcell binary.
package cli

import (
	"cmp"
	"context"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/base/version"
)

// newRootCommand lists every command under its heading in the help text.
func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "lockcell",
		Short: "A replicated lock and small-file service",
		Long: "lockcell is a replicated lock and small-file service.\n\n" +
			"The help of a command names the environment variables that can replace its flags.",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			return cmp.Or(checkSafeguards(command), applyEnvironment(command))
		},
	}
	addCommandGroup(root, "Files:",
		newPutCommand(), newGetCommand(), newGetFilesCommand(), newStatCommand(), newListCommand(), newRemoveCommand(), newTransactionCommand(), newWatchCommand(), newImportCommand(), newExportCommand(), newMirrorCommand())
	addCommandGroup(root, "File history:", newHistoryCommand(), newDiffCommand(), newRevertCommand())
	addCommandGroup(root, "Locks, sessions and shards:", newLockCommand(), newLocksCommand(), newSessionCommand(), newShardsCommand())
	addCommandGroup(root, "Running a cell:", newDevCommand(), newServeCommand(), newInitCommand(), newStatusCommand(), newTopCommand(), newConfirmDisksCommand(),
		newPromoteCommand())
	addCommandGroup(root, "Administration:", newMemberCommand(), newBackupCommand(), newACLCommand(), newQuotaCommand(), newCertCommand())
	addCommandGroup(root, "Fault injection:", newDrillCommand())
	root.AddCommand(newExitCodesTopic(), newSupervisorCommand())
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// Main runs the command line of the process and returns its exit code. SIGINT and SIGTERM cancel
// the context of the command.
func Main() int {
	ctx, stop := newSignalContext()
	defer stop()
	exitCode := Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
	maybeRaiseInterrupt(ctx, exitCode)
	return exitCode
}

// Run runs one command line and returns its exit code. arguments excludes the program name.
func Run(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // cobra replaces a nil slice with os.Args
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	rejectUnknownHelpTopics(root)

	hasStarted := false
	prepareCommands(root, &hasStarted)
	command, err := root.ExecuteContextC(ctx)
	defer flushStandardError(ctx, command)
	if err == nil {
		return exitSuccess
	}
	if !hasStarted {
		err = &exitError{code: exitUsage, cause: err}
	}
	return reportError(ctx, command, err)
}

// rejectUnknownHelpTopics validates the arguments of cobra's help command, which always reports success.
func rejectUnknownHelpTopics(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	help, _, _ := root.Find([]string{"help"}) // It was just added.
	help.Args = func(_ *cobra.Command, arguments []string) error {
		if topic, rest, err := root.Find(arguments); err != nil || len(rest) > 0 && topic.HasSubCommands() {
			return newUsageError("unknown help topic %q", strings.Join(arguments, " "))
		}
		return nil
	}
}

// prepareCommands makes every command below parent set hasStarted when it runs, which separates
// cobra's untyped usage errors from the errors of commands. It also makes a command group reject an
// unknown subcommand, for which cobra prints the help text and reports success.
func prepareCommands(parent *cobra.Command, hasStarted *bool) {
	if parent.HasSubCommands() && parent.Flag("json") == nil {
		// Otherwise cobra would take "status" in "lockcell --json status" for the value of the flag.
		registerJSONFlag(parent)
		parent.Flag("json").Hidden = true
	}
	for _, command := range parent.Commands() {
		if !command.Runnable() && command.HasSubCommands() {
			command.RunE = rejectMissingSubcommand
		}
		if command.Args != nil {
			command.Args = addUsageHint(command.Args)
		}
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				*hasStarted = true
				return run(command, arguments)
			}
		}
		describeVariables(command)
		prepareCommands(command, hasStarted)
	}
}

// addUsageHint adds the names of the arguments to the errors of validate, which state only their number.
func addUsageHint(validate cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if err := validate(command, arguments); err != nil {
			return addHint(err, "Usage: "+command.UseLine()+"\n"+formatHelpHint(command))
		}
		return nil
	}
}

func rejectMissingSubcommand(command *cobra.Command, arguments []string) error {
	var names []string
	for _, subcommand := range command.Commands() {
		if subcommand.IsAvailableCommand() {
			names = append(names, subcommand.Name())
		}
	}
	if len(arguments) == 0 {
		return newUsageError("missing subcommand, expected one of: %s", strings.Join(names, ", "))
	}
	return newUsageError("unknown subcommand %q, expected one of: %s", arguments[0], strings.Join(names, ", "))
}
