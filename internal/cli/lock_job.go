//go:build linux

package cli

import (
	"context"
	"fmt"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/cli/supervisor"
)

// COMMAND gets SIGTERM when the lease divided by terminationDivisor is left.
const terminationDivisor = 6

// lockedJob is the COMMAND of "lock" and the grant under which it runs.
type lockedJob struct {
	*invocation
	path      string
	lock      *client.Lock
	lease     time.Duration
	deadlines supervisor.Deadlines
	// hasSessionEnded says that the deadlines are final.
	hasSessionEnded bool
}

func (j *lockedJob) run(command *exec.Cmd) error {
	signals := supervisor.CatchSignals()
	defer signal.Stop(signals)
	if err := j.waitForLease(); err != nil {
		return convertAcquireError(err)
	}
	command.Env = j.buildEnvironment(map[string]string{"lock": j.path, "sequencer": strconv.FormatUint(uint64(j.lock.Sequencer()), 10)})
	command.Stdin, command.Stdout, command.Stderr = j.command.InOrStdin(), j.command.OutOrStdout(), j.command.ErrOrStderr()
	process, err := supervisor.Start(command)
	if err != nil {
		return err
	}
	var pendingSignal syscall.Signal
	for ticks := time.Tick(deadlineUpdateInterval); ; {
		j.updateDeadlines(process)
		process.Update(j.deadlines, pendingSignal)
		select {
		case <-ticks:
			pendingSignal = 0
		case received := <-signals:
			pendingSignal, _ = received.(syscall.Signal)
		case <-process.Done():
			return j.convertResult(process.Wait())
		}
	}
}

// waitForLease waits for a renewal if the grant arrived near the end of the lease, as after an outage.
func (j *lockedJob) waitForLease() error {
	for j.lock.ValidFor() <= 2*j.lease/terminationDivisor && j.ctx.Err() == nil {
		if err := j.lock.WaitUntilValid(j.ctx); err != nil {
			return err
		}
		time.Sleep(deadlineUpdateInterval)
	}
	return context.Cause(j.ctx)
}

func (j *lockedJob) updateDeadlines(process *supervisor.Process) {
	now := clock.Now() // It is read first, so a pause before ValidFor makes the deadline earlier.
	switch remaining := j.lock.ValidFor(); {
	case j.hasSessionEnded:
	case remaining > 0:
		j.deadlines = supervisor.Deadlines{TerminateAt: now + remaining - j.lease/terminationDivisor, KillAt: now + remaining}
	case now < j.deadlines.KillAt:
		// The cell has refused a renewal. A revoked session keeps its locks until the deadline, but
		// one whose cell was replaced has lost them.
		j.hasSessionEnded, j.deadlines.TerminateAt = true, now
		process.Update(j.deadlines, 0) // SIGTERM must not wait for the check, after whose timeout SIGKILL is due.
		if !j.isGrantCurrent(j.path, j.lock.Sequencer()) {
			j.deadlines.KillAt = now
		}
	}
}

func (j *lockedJob) convertResult(result *supervisor.Result, err error) error {
	if err != nil {
		return err
	}
	if err := j.convertCommandResult(result); result.StartError != "" || !result.MissedDeadline && !j.hasSessionEnded {
		return err
	}
	lost := fmt.Errorf("lock %q was lost or about to be lost, so the command was ended: its session was not renewed", j.path)
	return &exitError{code: exitLockLost, cause: addHint(lost, "'lockcell locks history' and 'lockcell status' show the cause.")}
}
