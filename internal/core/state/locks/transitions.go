package locks

import (
	"github.com/rookline/lockcell/internal/core/state/lockhistory"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Transition is a change of one claim.
type Transition struct {
	// EventType is WAITER_ADDED, LOCK_ACQUIRED, WAITER_REMOVED or LOCK_RELEASED.
	EventType wire.Event_Type
	Cause     wire.Event_Cause
	// Claim is still in the queue of its lock, also if it is being removed.
	Claim *Claim
}

// Observer receives every transition, and may restrict claims. The table calls it in the middle of a command, because
// the order of the writes and events of an entry is part of the state format. It must not change a lock.
type Observer interface {
	// CheckAcquire may refuse an acquire whose session is authenticated.
	CheckAcquire(request *wire.Acquire) *wire.Error
	// MayGrant reports whether a waiter that has reached the front of its queue may hold the lock.
	MayGrant(waiter *Claim) bool
	// FindCause may replace the cause of a transition that a request has caused.
	FindCause(requested Transition) wire.Event_Cause
	// RecordTransition follows the transition's event, which is the last one of the entry so far.
	RecordTransition(change Transition)
	// PrefetchClaims loads into the CPU's cache what RecordTransition needs for claims.
	PrefetchClaims(claims []*Claim)
}

// SetObserver makes receiver the only observer of the table.
func (t *Table) SetObserver(receiver Observer) { t.observer = receiver }

// emitTransition gives a transition its event and its record in the lock's history, and passes it to the observer.
func (t *Table) emitTransition(eventType wire.Event_Type, c *Claim, cause wire.Event_Cause) {
	change := Transition{EventType: eventType, Cause: cause, Claim: c}
	if cause == wire.Event_REQUESTED {
		change.Cause = t.observer.FindCause(change)
	}
	path, owner := t.GetPath(c.Lock), t.sessions.Get(c.Session)
	t.tx.EmitLockEvent(eventType, change.Cause, path, c.Sequencer, owner.ID, c.mode)
	if c.Sequencer != 0 {
		t.history.Append(&lockhistory.Event{
			Type: eventType, Cause: change.Cause, Mode: c.mode, Revision: t.tx.Header.Revision, Sequencer: c.Sequencer,
			SessionID: owner.ID, TimeUnixUs: t.tx.TimeUnixUs, Path: path, SessionName: t.sessions.GetName(owner),
		})
	}
	t.observer.RecordTransition(change)
}
