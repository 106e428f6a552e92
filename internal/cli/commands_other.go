//go:build !linux

package cli

import (
	"runtime"

	"github.com/spf13/cobra"
)

func newServeCommand() *cobra.Command { return newLinuxOnlyCommand("serve") }
func newDevCommand() *cobra.Command   { return newLinuxOnlyCommand("dev") }
func newDrillCommand() *cobra.Command { return newLinuxOnlyCommand("drill") }

// Without a subreaper and a parent-death signal, a descendant of COMMAND could outlive the lock.
func newLockCommand() *cobra.Command { return newLinuxOnlyCommand("lock") }

func newRunShardsCommand() *cobra.Command { return newLinuxOnlyCommand("run") }

func newSupervisorCommand() *cobra.Command {
	command := newLinuxOnlyCommand("supervise-command")
	command.Hidden = true
	return command
}

func newLinuxOnlyCommand(name string) *cobra.Command {
	return &cobra.Command{
		Use: name, Short: "Available only on Linux", DisableFlagParsing: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return addHint(newUsageError("'%s' is not available on %s", command.CommandPath(), runtime.GOOS), "Run it on Linux.")
		},
	}
}
