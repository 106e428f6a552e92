package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/storage/backup"
)

// restoreFlags are the flags of the commands that replace a cell.
type restoreFlags struct {
	grantDelay      time.Duration
	afterGeneration uint64
}

// register appends usageSuffix to the description of each flag.
func (f *restoreFlags) register(command *cobra.Command, usageSuffix string) {
	command.Flags().DurationVar(&f.grantDelay, "grant-delay", backup.SafeGrantDelay,
		"the minimum time for which the new cell grants no lock; lower it only if the old cell's leases have ended"+
			usageSuffix)
	command.Flags().Uint64Var(&f.afterGeneration, "after-generation", 0,
		"give the new cell a generation above this `number`, the last one that you recorded"+usageSuffix)
}

// validate returns the lower bound of the new cell's generation.
func (f *restoreFlags) validate(command *cobra.Command) (minGeneration uint64, err error) {
	switch {
	case f.afterGeneration > generation.Max:
		return 0, newUsageError("--after-generation is %d, expected 0 to %d", f.afterGeneration, generation.Max)
	case f.grantDelay < 0 || f.grantDelay > backup.SafeGrantDelay:
		return 0, newUsageError("--grant-delay is %v, expected 0 to %v", f.grantDelay, backup.SafeGrantDelay)
	case command.Flags().Changed("after-generation"):
		return f.afterGeneration + 1, nil
	}
	return 0, nil
}
