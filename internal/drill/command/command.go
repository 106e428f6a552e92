// Package command implements the "drill" command. It is separate from package cli so that another
// binary can offer the same command for other systems under test.
package command

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/drills"
	"github.com/rookline/lockcell/internal/drill/agent"
	"github.com/rookline/lockcell/internal/drill/launcher"
	"github.com/rookline/lockcell/internal/drill/report"
	"github.com/rookline/lockcell/internal/drill/system"
)

// Config adapts the command to its binary.
type Config struct {
	// Systems are the values of --system. The first is the default.
	Systems []system.System
	// WrapInputError, if set, marks an error in a flag, script or inventory.
	WrapInputError func(error) error
}

// New returns the command, which must be added directly to the root command of its binary.
func New(config Config) *cobra.Command {
	if config.WrapInputError == nil {
		config.WrapInputError = func(err error) error { return err }
	}
	drill := &cobra.Command{Use: "drill", Short: "Run scripted faults under load and check the recorded history"}
	drill.AddCommand(
		newRunCommand(config), newCheckCommand(), newCompareCommand(), newListCommand(), newShowCommand(config), newAgentCommand(config),
		newChildCommand(config, agent.WorkerCommand, agent.RunWorkerProcess),
		newChildCommand(config, agent.ProxyCommand, agent.RunProxyProcess),
		newChildCommand(config, agent.NamespaceCommand, agent.RunNamespaceProcess),
		&cobra.Command{
			Use: launcher.Subcommand, Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(1),
			RunE: func(_ *cobra.Command, arguments []string) error { return launcher.Run(arguments) },
		},
	)
	return drill
}

func newChildCommand(config Config, name string, run func(context.Context, []system.System) error) *cobra.Command {
	return &cobra.Command{
		Use: name, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return run(command.Context(), config.Systems) },
	}
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check DIR", Short: "Check a recorded history again and rewrite its reports", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return checkHistory(command, arguments[0]) },
	}
}

func newCompareCommand() *cobra.Command {
	return &cobra.Command{
		Use: "compare DIR_A DIR_B", Short: "Print two recorded runs side by side, with their differences in script and settings", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return report.WriteComparison(command.Context(), command.OutOrStdout(), arguments[0], arguments[1])
		},
	}
}

// checkHistory prints the verdict and returns an error unless the drill passed.
func checkHistory(command *cobra.Command, outputDirectory string) error {
	output := command.OutOrStdout()
	result, err := report.Generate(command.Context(), outputDirectory, report.Options{Progress: output})
	if err != nil {
		return err
	}
	fmt.Fprintln(output)
	result.WriteSummary(output)
	fmt.Fprintf(output, "Reports, history and logs: %s\n", outputDirectory)
	if !result.Passed {
		return fmt.Errorf("the verdict of the drill is %q", result.Verdict)
	}
	return nil
}

func newListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "ls", Short: "List the standard drills", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range drills.ListNames() {
				fmt.Fprintf(command.OutOrStdout(), "%-20s %s\n", name, drills.GetSummary(name))
			}
			return nil
		},
	}
}

func newShowCommand(config Config) *cobra.Command {
	return &cobra.Command{
		Use: "show NAME", Short: "Print the script of a standard drill", Args: cobra.ExactArgs(1), ValidArgs: drills.ListNames(),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := drills.Read(arguments[0])
			if err != nil {
				return config.WrapInputError(err)
			}
			_, err = command.OutOrStdout().Write(source)
			return err
		},
	}
}

const serverBinaryUsage = "lockcell binary `file` that the replicas run (default: this program)"

// resolveExecutables sets config.Executable, and config.ServerExecutable if --server-binary did not.
func resolveExecutables(config *agent.Config) (err error) {
	if config.Executable, err = os.Executable(); err != nil || config.ServerExecutable == "" {
		config.ServerExecutable = config.Executable
		return err
	}
	if config.ServerExecutable, err = filepath.Abs(config.ServerExecutable); err == nil {
		_, err = os.Stat(config.ServerExecutable)
	}
	return err
}
