//go:build linux

package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/shards"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/cli/supervisor"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/rawclient"
)

const (
	// Every shard is revoked when the lease divided by revocationDivisor is left. A COMMAND that still
	// owns one gets SIGTERM when the lease divided by shardTerminationDivisor is left.
	revocationDivisor       = 4
	shardTerminationDivisor = 12
	// exitTimeout separates the end of COMMAND's input from SIGTERM, and SIGTERM from SIGKILL.
	exitTimeout = 2 * time.Second
	// failureReportInterval keeps a worker failing in the cell, which forgets a report after a minute.
	failureReportInterval = 30 * time.Second
	failureRetryDelay     = time.Second
	noDeadline            = time.Duration(math.MaxInt64)
)

// handlerCall is one call of shardJob.delegateShard.
type handlerCall struct {
	shards.Shard
	ctx context.Context
	// revokedAt is 0 until COMMAND is asked to release the shard.
	revokedAt time.Duration
	// failure is set if COMMAND has sent "failed".
	failure error
	// finished is closed to make the call return.
	finished chan struct{}
}

// shardJob is the COMMAND of "shards run" and the shards that it owns. Only the goroutine of run uses
// the fields that are not channels.
type shardJob struct {
	*invocation
	lease, releaseTimeout time.Duration
	worker                *shards.Worker
	process               *supervisor.Process
	pipes                 *shardPipes

	// A handlerCall is sent to started, and then to cancelled when its context has ended.
	started, cancelled chan *handlerCall
	// The same applies to a prepareCall.
	startedPreparations, endedPreparations chan *prepareCall
	// exited is closed when no process of COMMAND remains.
	exited chan struct{}

	// preparations is by shard index.
	preparations map[int]*commandPreparation
	// waiting has the calls of which COMMAND has not been told.
	waiting map[*handlerCall]bool
	// owned has each call, by shard index, from "acquired" until "released". All belong to session.
	owned   map[int]*handlerCall
	session *client.Session
	// revoked is in the order of revokedAt, and may include released shards.
	revoked []*handlerCall

	// leaseEnd is the last known end of session's lease, and isLeaseEnding says that owned was revoked for it.
	leaseEnd      time.Duration
	isLeaseEnding bool
	// lastOwnedAt is the latest time at which COMMAND owned a shard under a sufficient lease.
	lastOwnedAt time.Duration
	// terminateAt is when COMMAND gets SIGTERM whatever the lease is, and failure is the reason unless the worker drained.
	terminateAt time.Duration
	failure     error
	isDraining  bool
	// isHandingOver is true from the signal that starts the drain until a further signal.
	isHandingOver bool
}

func newShardJob(i *invocation, lease, releaseTimeout time.Duration) *shardJob {
	return &shardJob{
		invocation: i, lease: lease, releaseTimeout: releaseTimeout, terminateAt: noDeadline - exitTimeout,
		started: make(chan *handlerCall), cancelled: make(chan *handlerCall), exited: make(chan struct{}),
		startedPreparations: make(chan *prepareCall), endedPreparations: make(chan *prepareCall),
		waiting: map[*handlerCall]bool{}, owned: map[int]*handlerCall{}, preparations: map[int]*commandPreparation{},
	}
}

// sendUnlessExited passes call to the goroutine of run.
func sendUnlessExited[Call any](j *shardJob, calls chan<- Call, call Call) {
	select {
	case calls <- call:
	case <-j.exited:
	}
}

// serveShard is the shards.Handler.
func (j *shardJob) serveShard(ctx context.Context, shard shards.Shard) {
	reports := rate.Sometimes{Interval: failureReportInterval}
	for ctx.Err() == nil {
		failure := j.delegateShard(ctx, shard)
		if failure == nil {
			return
		}
		reports.Do(func() {
			go func() { // The retry must not wait for a cell with exhausted disks.
				ctx, cancel := context.WithTimeout(ctx, failureReportInterval)
				defer cancel()
				_ = shard.ReportFailure(ctx, failure) // A later failure repeats the report.
			}()
		})
		_ = clock.Sleep(ctx, clock.AddJitter(failureRetryDelay))
	}
}

// delegateShard returns only when COMMAND cannot be working on shard, with the failure that it reported, if any.
func (j *shardJob) delegateShard(ctx context.Context, shard shards.Shard) error {
	call := &handlerCall{Shard: shard, ctx: ctx, finished: make(chan struct{})}
	sendUnlessExited(j, j.started, call)
	defer context.AfterFunc(ctx, func() { sendUnlessExited(j, j.cancelled, call) })()
	select {
	case <-call.finished:
		return call.failure
	case <-j.exited:
		return nil
	}
}

func (j *shardJob) run(command *exec.Cmd) (err error) {
	signals := supervisor.CatchSignals()
	defer signal.Stop(signals)
	if j.ctx.Err() != nil {
		return context.Cause(j.ctx)
	}
	if j.pipes, j.process, err = startWithPipes(command, j.printer, j.exited); err != nil {
		return err
	}
	j.updateSupervisor(0)
	for ticks, workerDone := time.Tick(deadlineUpdateInterval), j.worker.Done(); ; {
		select {
		case call := <-j.started:
			j.waiting[call] = true
			j.maybeOfferShard(call)
		case call := <-j.cancelled:
			j.cancelCall(call)
		case call := <-j.startedPreparations:
			j.startPreparation(call)
		case call := <-j.endedPreparations:
			j.endPreparation(call)
		case message := <-j.pipes.received:
			j.handleMessage(message)
		case <-ticks:
			j.handleTick()
		case received := <-signals:
			j.handleSignal(received.(syscall.Signal))
		case <-workerDone:
			workerDone = nil
			j.pipes.closeInput()
			j.scheduleTermination(exitTimeout, j.worker.Err())
		case <-j.process.Done():
			result, err := j.process.Wait()
			if err == nil && result.Status != 0 && !j.isEndedByDeadline(result) {
				j.reportCrash()
			}
			return j.convertResult(result, err)
		}
	}
}

// reportCrash reports the failure of one shard of COMMAND and closes the session, which the cell counts as a crash. The
// close of the client would race with the worker's request to leave the group, which counts as a drain.
func (j *shardJob) reportCrash() {
	if j.isDraining || j.isLeaseEnding {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(j.ctx), exitTimeout)
	defer cancel()
	for _, call := range j.owned {
		_ = call.ReportFailure(ctx, errors.New("the command failed while it owned shards")) // The exit must not depend on the cell.
		_, _ = rawclient.Execute(ctx, j.cell, &wire.Request{
			SessionSecret: []byte(j.session.Secret()),
			Operation:     &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: uint64(j.session.ID())}},
		})
		break
	}
}

// isLeaseSufficient reports whether session's shards can be offered to COMMAND.
func (j *shardJob) isLeaseSufficient(session *client.Session) bool {
	return session.ValidFor() > j.lease/revocationDivisor
}

func (j *shardJob) maybeOfferShard(call *handlerCall) {
	isFirst := len(j.owned) == 0
	if !isFirst && (call.Session != j.session || j.isLeaseEnding || j.owned[call.Index] != nil) ||
		j.failure != nil || !j.isLeaseSufficient(call.Session) || call.ctx.Err() != nil {
		return
	}
	j.owned[call.Index] = call
	if isFirst {
		// The supervisor must have a deadline before COMMAND has a shard.
		j.session, j.leaseEnd, j.isLeaseEnding = call.Session, 0, false
		if !j.updateSupervisor(0) {
			delete(j.owned, call.Index)
			return
		}
	}
	j.lastOwnedAt = clock.Now()
	delete(j.waiting, call)
	delete(j.preparations, call.Index)
	j.pipes.sendMessage(shardMessage{Type: messageAcquired, Index: call.Index, Lock: call.Path, Sequencer: apijson.Uint64(call.Sequencer)})
}

func (j *shardJob) cancelCall(call *handlerCall) {
	if j.waiting[call] {
		delete(j.waiting, call)
		close(call.finished)
	} else if j.owned[call.Index] == call {
		j.revokeShard(call)
	}
}

func (j *shardJob) revokeShard(call *handlerCall) {
	if call.revokedAt == 0 {
		call.revokedAt, j.revoked = clock.Now(), append(j.revoked, call)
		j.pipes.sendMessage(shardMessage{Type: messageRevoke, Index: call.Index})
	}
}

// handleMessage accepts "released" only as the answer to a revoke. Otherwise it could cross a revoke, and
// the answer to that revoke would end a later ownership of which COMMAND is still making use.
func (j *shardJob) handleMessage(message shardMessage) {
	switch call := j.owned[message.Index]; {
	case message.Type == messagePrepared:
		j.answerPreparation(message.Index, nil)
	case message.Type == messageFailed && j.preparations[message.Index] != nil:
		j.answerPreparation(message.Index, message.getFailure())
	case message.Type == messageFailed && call != nil:
		call.failure = message.getFailure()
		j.revokeShard(call)
	case call != nil && call.revokedAt != 0:
		delete(j.owned, message.Index)
		if call.failure == nil && call.ctx.Err() == nil {
			j.waiting[call], call.revokedAt = true, 0 // The lease is ending, but may still be renewed.
		} else {
			close(call.finished)
		}
		if len(j.owned) == 0 {
			j.updateSupervisor(0)
		}
	case call != nil:
		j.printNote("ignored %q of shard %d, which was not revoked; send %q to give a shard up", message.Type, message.Index, messageFailed)
	default:
		j.printNote("ignored %q of shard %d, which the command does not own", message.Type, message.Index)
	}
}

func (j *shardJob) handleTick() {
	for len(j.revoked) > 0 && (j.owned[j.revoked[0].Index] != j.revoked[0] || j.revoked[0].revokedAt == 0) {
		j.revoked = j.revoked[1:]
	}
	if len(j.revoked) > 0 && clock.Now()-j.revoked[0].revokedAt >= j.releaseTimeout {
		j.scheduleTermination(0, &exitError{code: exitLockLost, cause: fmt.Errorf(
			"the command was ended because it did not release shard %d within --release-timeout %v", j.revoked[0].Index, j.releaseTimeout)})
	}
	if len(j.owned) > 0 && !j.isLeaseEnding && !j.isLeaseSufficient(j.session) {
		j.isLeaseEnding = true
		for _, call := range j.owned {
			j.revokeShard(call)
		}
	}
	if len(j.owned) > 0 && !j.isLeaseEnding {
		j.lastOwnedAt = clock.Now()
	}
	j.updateSupervisor(0)
	for call := range j.waiting {
		j.maybeOfferShard(call)
	}
}

func (j *shardJob) handleSignal(received syscall.Signal) {
	if j.isDraining || received != syscall.SIGTERM && received != syscall.SIGINT {
		j.isHandingOver = false
		j.updateSupervisor(received)
		return
	}
	j.process.DiscardSignal(received)
	j.isDraining, j.isHandingOver = true, true
	go j.worker.Drain(context.Background()) //nolint:errcheck // run receives the result from Worker.Done.
}

func (j *shardJob) scheduleTermination(delay time.Duration, failure error) {
	if terminateAt := clock.Now() + delay; terminateAt < j.terminateAt {
		j.terminateAt, j.failure = terminateAt, failure
	}
}

// updateSupervisor reports whether it has sent the deadlines. The lease does not limit a COMMAND without shards.
func (j *shardJob) updateSupervisor(forwarded syscall.Signal) bool {
	deadlines := supervisor.Deadlines{TerminateAt: j.terminateAt, KillAt: j.terminateAt + exitTimeout, SparesOrphans: j.isHandingOver}
	if len(j.owned) > 0 {
		j.updateLeaseEnd()
		deadlines.TerminateAt = min(deadlines.TerminateAt, j.leaseEnd-j.lease/shardTerminationDivisor)
		deadlines.KillAt = min(deadlines.KillAt, j.leaseEnd)
	}
	return j.process.Update(deadlines, forwarded)
}

// updateLeaseEnd keeps the lease of a session that has ended: neither a revocation nor a restore gives its shards to
// another worker before then.
func (j *shardJob) updateLeaseEnd() {
	now := clock.Now() // It is read first, so a pause before ValidFor makes the deadline earlier.
	if remaining := j.session.ValidFor(); remaining > 0 {
		j.leaseEnd = now + remaining
	}
}

// isEndedByDeadline distinguishes a COMMAND that a deadline has ended from one that survived the SIGTERM and got shards
// again. The exit can follow that grant and still be the answer to the signal. It counts as such if it has the status
// of a shutdown and comes within j.releaseTimeout.
func (j *shardJob) isEndedByDeadline(result *supervisor.Result) bool {
	if !result.MissedDeadline || j.failure != nil {
		return result.MissedDeadline
	}
	survivedFor := j.lastOwnedAt - result.MissedDeadlineAt
	isShutdown := result.Status == 0 || supervisor.IsEndedBySIGTERM(result.Status) ||
		result.Status.Signal() == syscall.SIGKILL
	return survivedFor <= 0 || isShutdown && survivedFor < j.releaseTimeout
}

func (j *shardJob) convertResult(result *supervisor.Result, err error) error {
	switch {
	case err != nil:
		return err
	case j.failure != nil:
		return j.failure
	case j.isHandingOver && len(j.owned) == 0 && result.IsEndedByStopSignal():
		return nil // The signal ended a wrapper, such as a shell, and its children have released every shard.
	case j.isEndedByDeadline(result) && clock.Now() >= j.terminateAt:
		return nil // COMMAND released every shard, but did not exit at the end of its input.
	case j.isEndedByDeadline(result) && (!j.isDraining || len(j.owned) > 0): // COMMAND can survive SIGTERM and drain.
		lost := fmt.Errorf("the command was ended because it owned %d shards and its session was not renewed", len(j.owned))
		return &exitError{code: exitLockLost, cause: addHint(lost, "'lockcell session ls' and 'lockcell status' show the cause.")}
	default:
		return j.convertCommandResult(result)
	}
}
