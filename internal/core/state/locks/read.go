package locks

import (
	"bytes"
	"time"

	"github.com/rookline/lockcell/internal/core/state/slab"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newLockClaim(fields ClaimFields, sessionID uint64, sessionName string, value []byte) *wire.LockClaim {
	return &wire.LockClaim{
		SessionId: sessionID, SessionName: sessionName, Mode: fields.mode, Sequencer: fields.Sequencer,
		Value: bytes.Clone(value), SinceUnixUs: fields.sinceUnixUs,
	}
}

func getRemainingDelayMs(h *txn.Header, delayedUntil time.Duration) int64 {
	return max(max(delayedUntil, h.GrantsResumeAt)-h.LeaseClock, 0).Milliseconds()
}

// DescribeLock answers GetLock.
func (t *Table) DescribeLock(path string) *wire.LockInfo {
	var l lock
	if found := t.Find(path); found != slab.None {
		l = *t.get(found)
	}
	return &wire.LockInfo{
		Path:    path,
		Holders: t.describeClaims(l.claims.First, l.firstWaiter), Waiters: t.describeClaims(l.firstWaiter, slab.None),
		WaiterCount: l.waiterCount, DelayRemainingMs: getRemainingDelayMs(&t.tx.Header, l.delayedUntil),
	}
}

// describeClaims returns one page of a lock's claims, from first to the one before end.
func (t *Table) describeClaims(first, end slab.Reference) (claims []*wire.LockClaim) {
	for current := first; current != end && len(claims) < wire.MaxPageSize; current = t.getLockLinks(current).Next {
		c := t.claims.Get(current)
		owner := t.sessions.Get(c.Session)
		claims = append(claims,
			newLockClaim(c.ClaimFields, owner.ID, string(t.sessions.GetName(owner)), t.text.Get(c.value)))
	}
	return claims
}

// GetClaimSequencer answers WaitLock. The sequencer of a waiter is 0.
func (t *Table) GetClaimSequencer(request *wire.WaitLock, caller *logwire.Caller) (uint64, *wire.Error) {
	sessionReference, _, err := t.sessions.FindOwned(request.SessionId, caller)
	if err != nil {
		return 0, err
	}
	_, c := t.FindClaim(t.Find(request.Path), sessionReference)
	if c == nil {
		// The cell cancels a waiter whose access rule was removed.
		if err := t.acl.GetCurrent().Require(caller, request.Path, wire.PermissionLock); err != nil {
			return 0, err
		}
		return 0, wire.NewError(wire.Code_CANCELLED, "session %d neither holds nor waits for lock %q",
			request.SessionId, request.Path)
	}
	return c.Sequencer, nil
}
