//go:build linux

package cli

import (
	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/drill/command"
	"github.com/rookline/lockcell/internal/drill/lockcellsystem"
	"github.com/rookline/lockcell/internal/drill/system"
)

func newDrillCommand() *cobra.Command {
	return command.New(command.Config{
		Systems:        []system.System{lockcellsystem.System{}},
		WrapInputError: func(err error) error { return newUsageError("%w", err) },
	})
}
