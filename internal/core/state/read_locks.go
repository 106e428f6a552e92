package state

import (
	"bytes"
	"time"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newLockClaim(fields claimFields, sessionID uint64, sessionName, value []byte) *wire.LockClaim {
	return &wire.LockClaim{
		SessionId: sessionID, SessionName: string(sessionName), Mode: fields.mode, Sequencer: fields.sequencer,
		Value: bytes.Clone(value), SinceUnixUs: fields.sinceUnixUs,
	}
}

func (h *header) getRemainingDelayMs(delayedUntil time.Duration) int64 {
	return max(max(delayedUntil, h.GrantsResumeAt)-h.LeaseClock, 0).Milliseconds()
}

// describeLock requires m.mutex.
func (m *Machine) describeLock(path string) *wire.LockInfo {
	var l lock
	if found := m.locks.find(path); found != none {
		l = *m.locks.get(found)
	}
	return &wire.LockInfo{
		Path:    path,
		Holders: m.describeClaims(l.claims.first, l.firstWaiter), Waiters: m.describeClaims(l.firstWaiter, none),
		WaiterCount: l.waiterCount, DelayRemainingMs: m.header.getRemainingDelayMs(l.delayedUntil),
	}
}

// describeClaims returns one page of a lock's claims, from first to the one before end.
func (m *Machine) describeClaims(first, end reference) (claims []*wire.LockClaim) {
	for current := first; current != end && len(claims) < wire.MaxPageSize; current = m.locks.getLockLinks(current).next {
		c := m.locks.claims.get(current)
		owner := m.sessions.get(c.session)
		claims = append(claims, newLockClaim(c.claimFields, owner.id, m.sessions.text.get(owner.name), m.locks.text.get(c.value)))
	}
	return claims
}

// getClaimSequencer requires m.mutex.
func (m *Machine) getClaimSequencer(request *wire.WaitLock, caller *logwire.Caller) (uint64, *wire.Error) {
	sessionReference, _, err := m.findOwnedSession(request.SessionId, caller)
	if err != nil {
		return 0, err
	}
	_, c := m.locks.findClaim(m.locks.find(request.Path), sessionReference)
	if c == nil {
		// The cell cancels a waiter whose access rule was removed.
		if err := m.acl.Load().require(caller, request.Path, wire.PermissionLock); err != nil {
			return 0, err
		}
		return 0, wire.NewError(wire.Code_CANCELLED, "session %d neither holds nor waits for lock %q", request.SessionId, request.Path)
	}
	return c.sequencer, nil
}
