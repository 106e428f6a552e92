//go:build linux

package cli

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/cli/supervisor"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const lockHelp = `Acquire the lock at PATH, run COMMAND, release the lock and return the exit status of COMMAND.

COMMAND gets LOCKCELL_SEQUENCER and LOCKCELL_LOCK, which also fence every 'lockcell put', 'rm', 'txn'
and 'import' that it runs, and the --endpoints, --insecure and TLS flags as environment variables.

Neither COMMAND nor any process that it starts outlives the lock. If the session cannot be renewed, they
get SIGTERM when a sixth of the lease is left and SIGKILL at the end of the lease, even if lockcell is
stopped. They get SIGKILL at once if lockcell dies. Those that remain when COMMAND exits get SIGTERM after
1 s and SIGKILL after 3 s, and the lock is held until all have exited.`

type lockFlags struct {
	isTry       bool
	isShared    bool
	timeout     time.Duration
	lease       time.Duration
	lockDelay   time.Duration
	value       string
	sessionName string
}

func newLockCommand() *cobra.Command {
	var f lockFlags
	command := &cobra.Command{
		Use:     "lock PATH [flags] -- COMMAND...",
		Short:   "Run a command while holding a lock",
		Long:    lockHelp,
		Example: "  lockcell lock /jobs/nightly --try -- ./nightly.sh",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New(`expected one PATH, then "--" and a COMMAND`)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.BoolVar(&f.isTry, "try", false, "exit with code 5 at once if the lock is held")
	flags.DurationVar(&f.timeout, "timeout", 0, "exit with code 5 if the lock is not granted in this time (default: no limit)")
	flags.BoolVar(&f.isShared, "shared", false, "share the lock with other shared holders")
	flags.DurationVar(&f.lease, "lease", wire.DefaultSessionLease, "how long the lock stays held after this process dies")
	flags.DurationVar(&f.lockDelay, "lock-delay", 0, "how long the lock is not granted after the lease has expired")
	flags.StringVar(&f.value, "value", "", "text that readers of the lock see, such as an address")
	flags.StringVar(&f.sessionName, "session-name", "", "name of the session (default: HOST:PID)")
	return newClientCommand(command, f.run)
}

func (f *lockFlags) validate() error {
	switch {
	case f.timeout < 0:
		return newUsageError("--timeout is %v, expected 0 or more", f.timeout)
	case f.lockDelay < 0 || f.lockDelay > wire.MaxLockDelay:
		return newUsageError("--lock-delay is %v, expected 0 to %v", f.lockDelay, wire.MaxLockDelay)
	}
	return validateLeaseFlag(f.lease)
}

func (f *lockFlags) run(i *invocation, arguments []string) error {
	restoreIgnoredSignals()
	catchBrokenPipe()
	path := arguments[0]
	if err := cmp.Or(f.validate(), convertFailure(wire.ValidatePath(path))); err != nil {
		return err
	}
	// As with flock(1), an explicit timeout of 0 does not wait.
	f.isTry = f.isTry || f.timeout == 0 && i.command.Flags().Changed("timeout")
	command, err := findCommand(arguments[1:])
	if err != nil {
		return err
	}
	// Closing the client ends the session, which releases the lock.
	lock, err := f.acquireLock(i, path)
	if err != nil {
		return err
	}
	job := &lockedJob{invocation: i, path: path, lock: lock, lease: f.lease}
	return job.run(command)
}

func (f *lockFlags) acquireLock(i *invocation, path string) (*client.Lock, error) {
	ctx := i.ctx
	if f.timeout > 0 || f.isTry {
		var cancel context.CancelFunc
		i.timeout = cmp.Or(f.timeout, i.timeout)
		ctx, cancel = i.newRequestContext()
		defer cancel()
	}
	if err := i.connect(); err != nil {
		return nil, err
	}
	sessionName := cmp.Or(f.sessionName, formatDefaultSessionName())
	session, err := i.cell.NewSession(ctx, client.WithName(sessionName), client.WithLease(f.lease))
	if err != nil {
		return nil, convertAcquireError(err)
	}
	options := []client.AcquireOption{client.WithValue([]byte(f.value)), client.WithLockDelay(f.lockDelay)}
	if f.isShared {
		options = append(options, client.Shared())
	}
	if f.isTry {
		lock, err := session.TryAcquire(ctx, path, options...)
		return lock, convertAcquireError(err)
	}
	lock, err := session.Acquire(ctx, path, options...)
	if err != nil && ctx.Err() == context.DeadlineExceeded {
		return nil, convertFailure(wire.NewError(wire.Code_LOCK_HELD, "lock %q was not granted within %v", path, f.timeout))
	}
	return lock, convertAcquireError(err)
}

// convertAcquireError reports an unknown outcome and an expired session as unavailability: COMMAND has
// not run and the session ends with this process, so it is safe to retry.
func convertAcquireError(err error) error {
	if errors.Is(err, client.ErrOutcomeUnknown) || errors.Is(err, client.ErrSessionExpired) {
		return convertFailure(wire.NewError(wire.Code_UNAVAILABLE, "the command was not started: %v", err))
	}
	return err
}

// newSupervisorCommand is the entry point of the process that "lock" starts.
func newSupervisorCommand() *cobra.Command {
	return &cobra.Command{
		Use: supervisor.Subcommand, Hidden: true, DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, arguments []string) error {
			restoreIgnoredSignals()
			return supervisor.Run(arguments)
		},
	}
}
