package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rookline/lockcell/client/internal/driver"
	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// EventType says what changed.
type EventType int32

// The event types.
const (
	FileCreated  = EventType(wire.Event_FILE_CREATED)
	FileModified = EventType(wire.Event_FILE_MODIFIED)
	FileDeleted  = EventType(wire.Event_FILE_DELETED)
	LockAcquired = EventType(wire.Event_LOCK_ACQUIRED)
	LockReleased = EventType(wire.Event_LOCK_RELEASED)
	WaiterAdded  = EventType(wire.Event_WAITER_ADDED)
	// WaiterRemoved means that a session left the queue without a grant.
	WaiterRemoved = EventType(wire.Event_WAITER_REMOVED)

	// The events of a shard group are lock events. These have the path GROUP/workers/SESSION_ID.
	WorkerJoined          = EventType(wire.Event_WORKER_JOINED)
	ShardGranted          = EventType(wire.Event_SHARD_GRANTED)
	ShardRevoked          = EventType(wire.Event_SHARD_REVOKED)
	ShardPrepare          = EventType(wire.Event_SHARD_PREPARE)
	ShardPrepareCancelled = EventType(wire.Event_SHARD_PREPARE_CANCELLED)
	WorkerLeft            = EventType(wire.Event_WORKER_LEFT)
	// GroupChanged has the path GROUP/shards.
	GroupChanged = EventType(wire.Event_GROUP_CHANGED)
)

func (t EventType) String() string { return strings.ToLower(wire.Event_Type(t).String()) }

// EventCause says why it changed.
type EventCause int32

// The event causes.
const (
	CauseRequested        = EventCause(wire.Event_REQUESTED)
	CauseQueueAdvanced    = EventCause(wire.Event_QUEUE_ADVANCED)
	CauseSessionClosed    = EventCause(wire.Event_SESSION_CLOSED)
	CauseSessionExpired   = EventCause(wire.Event_SESSION_EXPIRED)
	CauseSessionRevoked   = EventCause(wire.Event_SESSION_REVOKED)
	CauseAcquireCancelled = EventCause(wire.Event_ACQUIRE_CANCELLED)
	CauseCellRestored     = EventCause(wire.Event_CELL_RESTORED)

	// These are the reasons for the move of a shard.
	CauseShardUnowned       = EventCause(wire.Event_SHARD_UNOWNED)
	CauseRebalance          = EventCause(wire.Event_REBALANCE)
	CauseWorkerLeaving      = EventCause(wire.Event_WORKER_LEAVING)
	CauseWorkerCordoned     = EventCause(wire.Event_WORKER_CORDONED)
	CauseWorkerUnresponsive = EventCause(wire.Event_WORKER_UNRESPONSIVE)
	CauseWorkerLimit        = EventCause(wire.Event_WORKER_LIMIT)
	CauseShardPinned        = EventCause(wire.Event_SHARD_PINNED)
	CauseShardFailed        = EventCause(wire.Event_SHARD_FAILED)
	CauseShardRetried       = EventCause(wire.Event_SHARD_RETRIED)
	CauseShardDisabled      = EventCause(wire.Event_SHARD_DISABLED)
	CauseGroupResized       = EventCause(wire.Event_GROUP_RESIZED)
)

func (c EventCause) String() string { return strings.ToLower(wire.Event_Cause(c).String()) }

// Event is one change of a file or a lock.
type Event struct {
	Type     EventType
	Path     string
	Revision Revision
	Cause    EventCause
	// Sequencer, SessionID and IsShared are set in lock events.
	Sequencer Sequencer
	SessionID SessionID
	IsShared  bool
	// SessionName and Time are set by GetLockHistory. Time is the primary's wall clock.
	SessionName string
	Time        time.Time
	// A watch sets ShardIndex and the group's ShardCount in the events of a shard group, and in LockAcquired and
	// LockReleased of a shard's lock. It sets WorkerName and Value in that LockAcquired and in WorkerJoined.
	ShardIndex, ShardCount int
	WorkerName, Value      string
}

// WatchOptions configures Watch.
type WatchOptions struct {
	// Recursive includes everything below the path.
	Recursive bool
	// Locks selects lock events instead of file events.
	Locks bool
	// AfterRevision resumes after a revision from a read or from Watcher.Cursor. 0 starts at the current one.
	AfterRevision Revision
}

// Watcher delivers every matching event once, in revision order, across failovers. One goroutine at a
// time may call Next and Cursor; any may call Close.
type Watcher struct {
	watch  *driver.Watch
	cursor Revision
}

var errWatcherClosed = fmt.Errorf("watcher or %w", ErrClosed)

// Watch starts a watch on path and returns once every later change will be reported. ctx limits only
// that wait. The caller must call Close.
func (c *Client) Watch(ctx context.Context, path string, options WatchOptions) (*Watcher, error) {
	return c.startWatcher(ctx, c.pool.CellContext(), path, options, false)
}

// startWatcher starts a watch that ends with cell, a result of CellContext.
func (c *Client) startWatcher(ctx, cell context.Context, path string, options WatchOptions, hasTreeUpdates bool) (*Watcher, error) {
	request := &wire.Request{Operation: &wire.Request_Watch{Watch: &wire.Watch{
		Path: path, Recursive: options.Recursive, Locks: options.Locks, AfterRevision: uint64(options.AfterRevision), TreeUpdates: hasTreeUpdates,
	}}}
	if invalid := wire.ValidateRequest(request); invalid != nil {
		return nil, newRejection(invalid)
	}
	w := &Watcher{watch: c.pool.StartWatch(ctx, cell, request), cursor: options.AfterRevision}
	// The first batch has no events.
	if _, err := w.receiveBatch(ctx); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Next waits for the events of one or more whole revisions. If ctx ends, the watcher stays usable. A
// slow caller delays no other call and buffers about 1 MiB.
//
// [ErrHistoryCompacted] means that events were lost, because the watcher fell behind the retained
// history or the cell was restored. Read the current state and start a new watch from its revision.
func (w *Watcher) Next(ctx context.Context) ([]Event, error) {
	for {
		batch, err := w.receiveBatch(ctx)
		if err != nil {
			return nil, err
		}
		if events := batch.GetEvents(); len(events) > 0 {
			return convertSlice(events, convertEvent), nil
		}
	}
}

// Cursor returns the revision up to which Next has returned every event.
func (w *Watcher) Cursor() Revision { return w.cursor }

// Close ends the watch. Next then fails with [ErrClosed].
func (w *Watcher) Close() { w.watch.Close(errWatcherClosed) }

func (w *Watcher) receiveBatch(ctx context.Context) (*wire.WatchBatch, error) {
	batch, failure := w.watch.Receive(ctx)
	if failure != nil && errors.Is(failure.Cause, ErrCellReplaced) {
		reply := wire.NewError(wire.Code_HISTORY_COMPACTED, "cursor %d belongs to the earlier cell", w.cursor)
		failure = &clientcore.Failure{Outcome: clientcore.Rejected, Reply: reply, Cause: failure.Cause}
	}
	w.cursor = max(w.cursor, Revision(batch.GetCursor()))
	return batch, convertFailure(failure)
}

func convertEvent(event *wire.Event) Event {
	return Event{
		Type:        EventType(event.GetType()),
		Path:        event.GetPath(),
		Revision:    Revision(event.GetRevision()),
		Cause:       EventCause(event.GetCause()),
		Sequencer:   Sequencer(event.GetSequencer()),
		SessionID:   SessionID(event.GetSessionId()),
		IsShared:    event.GetMode() == wire.LockMode_SHARED,
		SessionName: event.GetSessionName(),
		Time:        convertUnixMicroseconds(event.GetTimeUnixUs()),
		ShardIndex:  int(event.GetGroup().GetIndex()),
		ShardCount:  int(event.GetGroup().GetShardCount()),
		WorkerName:  event.GetGroup().GetWorkerName(),
		Value:       string(event.GetGroup().GetValue()),
	}
}
