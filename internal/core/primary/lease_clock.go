package primary

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// idleStampInterval is the period of entries that only advance the lease clock. Deferred renewals share them.
	idleStampInterval = wire.MaxRenewalDeferral
	// maxClockLead bounds the advance in uncommitted entries, so the clock stops when commits do.
	maxClockLead = 500 * time.Millisecond
)

// leaseClock decides how far each entry advances the replicated clock of the session leases.
//
// An entry carries the time since this primary's previous entry, and the clock is the sum over the
// log. A new primary therefore needs nothing from its predecessor, the time between the two is not
// counted, and the clock is never ahead of real time.
type leaseClock struct {
	stampedAt time.Duration
	// stampedAtIndex is the applied index at the latest stamp.
	stampedAtIndex      uint64
	recordedCommitIndex uint64
	// advances belong to the latest entries, which may be uncommitted.
	advances     []time.Duration
	extendLeases bool
	// isStampUrgent is set until the first stamp after a long failover, which idleStampInterval could make an outage.
	isStampUrgent bool
	// outage is the duration by which the next entry extends the leases, if extendLeases is set.
	outage time.Duration
	// resumedAt is the time of this primary's election, or of the end of a later outage.
	resumedAt time.Duration
	// The clock runs slowly until slowUntil; see reconnection.go.
	slowUntil time.Duration
	// sealedAt is when this primary first saw the current seal, or 0.
	sealedAt time.Duration
}

func (l *leaseClock) getAdvance(now time.Duration, uncommittedCount uint64) time.Duration {
	l.advances = slices.Delete(l.advances, 0, max(0, len(l.advances)-int(uncommittedCount)))
	allowance := maxClockLead
	for _, advance := range l.advances {
		allowance -= advance
	}
	elapsed := min(now-l.stampedAt, allowance)
	if elapsed < 0 {
		invariant.Fail(
			"the lease clock would run backward: time %v, previous stamp %v, allowance %v",
			now,
			l.stampedAt,
			allowance,
		)
	}
	if l.stampedAt < l.slowUntil {
		elapsed /= backlogClockDivisor
	}
	return elapsed - elapsed*clock.MaxDriftPercent/100
}

func (l *leaseClock) recordStamp(now, advance time.Duration, appliedIndex uint64) {
	l.stampedAt, l.stampedAtIndex = now, appliedIndex
	l.extendLeases, l.isStampUrgent, l.outage = false, false, 0
	l.advances = append(l.advances, advance)
}

// recordOutage schedules an extension as long as the outage since servedAt, which is 0 if it is unknown. The backoffs
// of clients and of TCP at most double, so no client waits longer for its next attempt than it has waited so far.
func (l *leaseClock) recordOutage(servedAt, now time.Duration) {
	outage := wire.MaxSessionLease
	if servedAt != 0 {
		outage = min(outage, now-servedAt)
	}
	l.extendLeases = true
	l.outage = max(l.outage, outage)
}

// recordSeal precedes each stamp. A sealed cell refuses renewals, so the seal counts as an outage.
func (l *leaseClock) recordSeal(isSealed bool, now time.Duration) {
	if isSealed {
		l.sealedAt, l.stampedAt = cmp.Or(l.sealedAt, now), now
	} else if l.sealedAt != 0 {
		l.recordOutage(l.sealedAt, now)
		l.sealedAt, l.stampedAt, l.resumedAt = 0, now, now
	}
}

func (p *Proposer) isStampDue() bool {
	l := &p.term.clock
	return p.position.NeedsClock && (l.extendLeases || l.isStampUrgent || p.now-l.stampedAt >= idleStampInterval) ||
		p.position.HasDueWork && p.position.Index > l.stampedAtIndex && p.isSliceAllowed()
}
