package shards

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/rookline/lockcell/client"
)

const (
	// A handler has failed once it has returned by itself maxEarlyReturnCount times in a row, each time within
	// failureWindow. The report is repeated at that interval.
	maxEarlyReturnCount = 3
	failureWindow       = 30 * time.Second
	// stuckWarningDelay replaces a Config.ReleaseTimeout of 0 for the log.
	stuckWarningDelay = 30 * time.Second
)

// ErrRevoked is the cause of a handler's context when the cell has asked for the shard.
var ErrRevoked = errors.New("shard was revoked")

// Shard is one period of ownership of a shard.
type Shard struct {
	// Index is below the group's shard count at the grant, which differs from Config.ShardCount only after a resize.
	Index int
	// Path is the shard's lock.
	Path string
	// Sequencer exceeds that of every earlier owner. Pass it to the resource that the shard protects.
	Sequencer client.Sequencer
	// Session holds the lock. Its ValidFor method says how long the ownership lasts without another renewal.
	Session *client.Session
	// Prepared is the result of Config.Prepare.
	Prepared any

	grant  *client.ShardGrant
	worker *Worker
}

// Fence returns the option that makes a write conditional on this ownership.
func (s Shard) Fence() client.WriteOption { return client.IfSequencer(s.Path, s.Sequencer) }

// ReportFailure logs cause and shows it to the cell's operators. The cell moves the shard once another worker has
// prepared it, and prefers other workers to this one for at least a minute. A shard that fails on two workers counts
// against neither, and moves after a backoff. Until then the handler is called again if it returns.
//
// It waits until the cell accepts the report or ctx ends, so give ctx a timeout if the handler is to retry afterwards.
func (s Shard) ReportFailure(ctx context.Context, cause error) error {
	s.logFailure(cause)
	return s.grant.ReportFailure(ctx, fmt.Sprint(cause))
}

func (s Shard) logFailure(cause error) {
	s.worker.config.Logger.Warn("a shard handler is failing", "group", s.worker.config.Path, "shard", s.Index,
		"error", cause)
}

// startFailureReport does not wait for the cell, which refuses reports while its disks are exhausted. A report
// is given up when the next one is due.
func (s Shard) startFailureReport(ctx context.Context, cause error) {
	s.logFailure(cause)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, failureWindow)
		defer cancel()
		_ = s.grant.ReportFailure(ctx, cause.Error()) // A later failure repeats the report.
	}()
}

// Handler serves one shard on its own goroutine until ctx ends, which is before the ownership does. A
// shard is handed over only after its handler has returned, unless the worker's session expires.
//
// The handler is called again with the same sequencer if the session recovers from jeopardy, and about
// a second after it returns by itself. Three such returns in a row count as [Shard.ReportFailure].
type Handler func(ctx context.Context, shard Shard)

// serveShard runs the handler until ctx ends or the shard is revoked, and releases the shard when it has returned.
// It returns an error if the session has ended or is being closed.
func (m *membership) serveShard(ctx context.Context, grant *client.ShardGrant) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	select {
	case <-grant.Revoked():
		cancel(ErrRevoked)
	default:
		grant.AfterRevocation(func() { cancel(ErrRevoked) })
	}
	lock := grant.Lock
	shard := Shard{
		Index: grant.Index, Path: lock.Path(), Sequencer: lock.Sequencer(), Session: m.session, grant: grant,
		worker: m.Worker,
	}
	task := m.takePreparation(grant)
	err := lock.RunWhileValid(ctx, func(ctx context.Context) error {
		returned := make(chan struct{})
		defer close(returned)
		defer context.AfterFunc(ctx, func() { m.superviseHandler(ctx, grant, returned) })()
		task = m.completePreparation(ctx, shard, task)
		if ctx.Err() == nil {
			shard.Prepared = task.prepared
			m.repeatHandler(ctx, shard)
		}
		return nil
	})
	if task != nil {
		task.cancel()
	}
	if ctx.Err() != nil {
		err = nil
	}
	cancel(nil)
	_ = lock.Release(ctx) // It continues in the background.
	return err
}

func (m *membership) repeatHandler(ctx context.Context, shard Shard) {
	var reportedAt time.Time
	for returnCount := 1; ctx.Err() == nil; returnCount++ {
		startedAt := time.Now()
		m.handler(ctx, shard)
		if time.Since(startedAt) >= failureWindow {
			returnCount = 0
		}
		if ctx.Err() == nil && returnCount >= maxEarlyReturnCount && time.Since(reportedAt) >= failureWindow {
			reportedAt = time.Now()
			shard.startFailureReport(ctx, fmt.Errorf("the handler returned early %d times in a row", returnCount))
		}
		waitBeforeRetry(ctx)
	}
}

// superviseHandler limits the time from the end of ctx, a handler's context, until returned is closed.
func (m *membership) superviseHandler(ctx context.Context, grant *client.ShardGrant, returned <-chan struct{}) {
	timeout, endsSession := cmp.Or(m.config.ReleaseTimeout, stuckWarningDelay), m.config.ReleaseTimeout > 0
	select {
	case <-returned:
	case <-time.After(timeout):
		m.config.Logger.Error("a shard handler has not returned after the end of its context",
			"group", m.config.Path, "shard", grant.Index, "timeout", timeout, "ends_session", endsSession)
		if endsSession {
			m.hasReleaseTimedOut.Store(true)
			m.closeSession(ctx, 0)
		}
	}
}
