package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// Exit codes. exitCodesHelp documents them.
const (
	exitSuccess         = 0
	exitFailure         = 1
	exitUsage           = 2
	exitNotFound        = 3
	exitConditionFailed = 4
	exitLockHeld        = 5
	exitUnavailable     = 6
	exitOutcomeUnknown  = 7
	exitAccessDenied    = 8
	exitLockLost        = 9
	exitCannotExecute   = 126
	exitCommandNotFound = 127
	exitSignalBase      = 128
)

const exitCodesHelp = `Exit codes:

  0      success
  1      any other failure, such as an unhealthy cell, an exceeded quota or a failed drill
  2      invalid command line or input
  3      no such file, session or shard group
  4      a condition failed or the sequencer is stale
  5      the lock is held by another session
  6      the cell is unavailable or overloaded; the request had no effect and can be retried
  7      the outcome is unknown; the request may have taken effect
  8      authentication failed or permission was denied
  9      COMMAND was ended because it was about to lose its lock or shards, or did not release a shard
  126    COMMAND could not be executed
  127    COMMAND was not found
  128+N  interrupted by signal N

Otherwise "lock" and "shards run" return the exit status of COMMAND.`

func newExitCodesTopic() *cobra.Command {
	return &cobra.Command{Use: "exit-codes", Short: "What each exit code means", Long: exitCodesHelp}
}

// exitError selects the exit code of the process. If cause is nil, nothing is printed.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.cause.Error()
}

func (e *exitError) Unwrap() error { return e.cause }

// newUsageError returns an error for an invalid command line.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, cause: fmt.Errorf(format, arguments...)}
}
