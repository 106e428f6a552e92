package checker

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	// takeoverTolerance is the serving time, beyond the lease, by which a crashed worker's lock must
	// be free. It covers stalls too short to detect and the delivery of the grant.
	takeoverTolerance = 4 * time.Second
	// leaseExtensionStall is the stall after which a primary may raise every deadline to a full lease.
	leaseExtensionStall = time.Second
)

// isOverdue reports whether a session with lease, whose worker crashed, had to be gone by instant.
func (a *analysis) isOverdue(crash workerFault, lease, instant time.Duration) bool {
	window := interval{crash.start, instant}
	allowed := lease + takeoverTolerance
	if instant-crash.start <= allowed {
		return false
	}
	// Deadlines are raised at most once between two renewals, however many outages follow.
	mayExtend := len(a.possibleOutages.clip(window)) > 0 || slices.ContainsFunc(a.stalls.skipUntil(crash.start), func(stall interval) bool {
		return stall.start < instant && stall.end-stall.start >= leaseExtensionStall
	})
	if mayExtend {
		allowed += lease
	}
	return instant-crash.start-a.stalls.measureOverlap(window) > allowed
}

func (m *lockModel) reportOverdue(c *claim, blocked occurrence, queued reference) {
	crash, _ := m.health.findCrash(c.session.worker)
	m.findings.add(LeaseExpiry, blocked.time, cite(blocked.source, queued, c.created.source, crash.source),
		"session %d still blocked the lock %v after its worker crashed; its lease is %v and the cell stalled for %v",
		c.sessionID, roundDuration(blocked.time-crash.start), c.session.lease,
		roundDuration(m.stalls.measureOverlap(interval{crash.start, blocked.time})))
}

// findLastCrashedBlocker returns the claim ahead of waiter whose worker crashed last, or nil if
// anything but the expiry of crashed workers' sessions can decide when waiter is granted.
func (m *lockModel) findLastCrashedBlocker(waiter *claim) (last *claim, lastCrash workerFault) {
	for _, claims := range [...][]*claim{m.holders, m.waiters} {
		for _, c := range claims {
			if c == waiter {
				break
			}
			crash, isCrashed := m.health.findCrash(c.session.worker)
			if !isCrashed || c.isUncertain || c.session.closeSent.exists() || m.hasUnknownRemoval(c, never) {
				return nil, lastCrash
			}
			if last == nil || crash.start+c.session.lease > lastCrash.start+last.session.lease {
				last, lastCrash = c, crash
			}
		}
	}
	for index := range m.unknownAcquires {
		acquire := &m.unknownAcquires[index]
		if last == nil || acquire.sent > waiter.created.time {
			break
		}
		if crash, isCrashed := m.health.findCrash(m.sessions.get(acquire.session).worker); !isCrashed || crash.start > lastCrash.start {
			return nil, lastCrash
		}
	}
	return last, lastCrash
}

// checkTakeover measures and checks the wait of waiter for a crashed worker's lock. wait is the
// WaitLock call that returned the grant, or the last one that had no answer.
func (m *lockModel) checkTakeover(waiter *claim, wait *entry) {
	if m.hasLockDelay || waiter.isUncertain {
		return
	}
	blocker, crash := m.findLastCrashedBlocker(waiter)
	if blocker == nil || !m.health.IsHealthy(waiter.session.worker, waiter.created.time, wait.completed) {
		return
	}
	lease, isGranted := blocker.session.lease, !wait.isUnknown()
	// A short call that was sent late does not show when the lock became free.
	if wait.sent > crash.start+lease && wait.completed-wait.sent < takeoverTolerance {
		return
	}
	if m.isOverdue(crash, lease, wait.completed) {
		m.reportOverdue(blocker, occurrence{wait.completed, wait.source}, waiter.created.source)
	}
	// A wait that was given up before the lease can have ended says nothing about the takeover time.
	if sinceCrash := wait.completed - crash.start; sinceCrash > 0 && (isGranted || sinceCrash > lease) {
		m.takeovers = append(m.takeovers, Takeover{sinceCrash, wait.completed - blocker.session.leaseEnd, isGranted})
	}
}

// checkUnfinishedTakeover checks a waiter that stopped waiting without learning of a grant.
func (m *lockModel) checkUnfinishedTakeover(waiter *claim, stopped occurrence) {
	stopped.keepEarliest(waiter.session.closeSent)
	for _, call := range slices.Backward(m.unknownCalls[waiter.sessionID]) {
		if stopped.exists() {
			call.completed = min(call.completed, stopped.time)
		}
		if call.kind == history.KindWaitLock && call.completed > max(call.sent, waiter.created.time) {
			m.checkTakeover(waiter, &call)
			return
		}
	}
}
