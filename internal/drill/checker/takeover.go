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
	// Deadlines are raised by at most one lease between two renewals, however many outages follow.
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
	m.findings.add(LeaseExpiry, blocked.time, listSources(blocked.source, queued, c.created.source, crash.source),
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

// checkTakeover measures and checks the wait of waiter for a crashed worker's lock. A client waits
// without interruption from its queued acquire until end, however often it resends WaitLock.
func (m *lockModel) checkTakeover(waiter *claim, end occurrence, isGranted bool) {
	if m.hasLockDelay || waiter.isUncertain {
		return
	}
	blocker, crash := m.findLastCrashedBlocker(waiter)
	// A fault of waiter delays the takeover only if the lock could already have been granted.
	if blocker == nil || !m.health.IsHealthy(waiter.session.worker, min(max(waiter.created.time, blocker.session.leaseEnd), end.time), end.time) {
		return
	}
	if m.lastRemovalTime > blocker.session.leaseEnd {
		return // blocker may have expired in the queue, behind a live claim that has left since
	}
	if m.isOverdue(crash, blocker.session.lease, end.time) {
		m.reportOverdue(blocker, end, waiter.created.source)
	}
	// A wait that was given up before the lease had to end says nothing about the takeover time.
	sinceCrash := end.time - crash.start
	servingTime := sinceCrash - m.stalls.measureOverlap(interval{crash.start, end.time})
	if sinceCrash > 0 && (isGranted || servingTime > blocker.session.lease) {
		m.takeovers = append(m.takeovers, Takeover{sinceCrash, end.time - blocker.session.leaseEnd, isGranted})
	}
}

// checkUnfinishedTakeover checks a waiter that is still queued at the end of the history.
func (m *lockModel) checkUnfinishedTakeover(waiter *claim) {
	var end occurrence
	for _, call := range m.unknownCalls[waiter.sessionID] {
		if call.kind == history.KindWaitLock {
			end.keepLatest(occurrence{call.completed, call.source})
		}
	}
	if end.time > waiter.created.time {
		end.keepEarliest(waiter.session.closeSent)
		m.checkTakeover(waiter, end, false)
	}
}
