package checker

import (
	"cmp"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

const (
	// takeoverTolerance is the serving time, beyond the lease, by which a crashed worker's lock must
	// be free. It covers stalls too short to detect and the delivery of the grant.
	takeoverTolerance = 4 * time.Second
	// leaseExtensionStall is the stall after which a primary may have measured an outage of 2 s, and extend the leases.
	leaseExtensionStall = time.Second
)

// isOverdue reports whether a session with lease, whose worker crashed, had to be gone by instant.
func (a *analysis) isOverdue(crash workerFault, lease, instant time.Duration) bool {
	window := interval{crash.start, instant}
	allowed := lease + takeoverTolerance
	if instant-crash.start <= allowed {
		return false
	}
	return instant-crash.start-a.stalls.measureOverlap(window) > allowed+a.computeMaxExtension(window, lease)
}

// computeMaxExtension returns the most that the outages in window add to a session that is not renewed in it (P5b).
// Each adds its duration, but leaves at most a full lease, and together they add at most one lease.
func (a *analysis) computeMaxExtension(window interval, lease time.Duration) (extension time.Duration) {
	for _, stall := range a.stalls.skipUntil(window.start) {
		if stall.start >= window.end {
			break
		}
		before := interval{window.start, max(window.start, stall.start)}
		servingTime := before.end - before.start - a.stalls.measureOverlap(before)
		extension = min(extension+a.computeMaxOutage(stall), servingTime, lease)
	}
	return extension
}

// computeMaxOutage returns the longest outage for which a primary can extend the leases after stall.
func (a *analysis) computeMaxOutage(stall interval) time.Duration {
	if a.hasMajorityRestarted(stall) {
		return never // The new primary may not know the duration.
	}
	if stall.end-stall.start < leaseExtensionStall {
		return 0
	}
	// Under a light load, an outage begins before the first mutation that it delays.
	outage := stall
	if gaps := a.revisionGaps.skipUntil(stall.start); len(gaps) > 0 {
		outage.start = min(outage.start, gaps[0].start)
	}
	return outage.end - outage.start
}

func (a *analysis) hasMajorityRestarted(window interval) bool {
	voterCount, isRestarted := len(a.run.Replicas), map[string]bool{}
	for _, fault := range a.run.Faults {
		if fault.Kind == history.FaultRemove && window.overlaps(interval{fault.Start, cmp.Or(fault.Repaired, never)}) {
			voterCount -= len(a.run.SelectVoters(fault.Replicas))
		}
	}
	for index, restart := range a.run.Restarts {
		if window.overlaps(interval{restart.Start, cmp.Or(a.run.FindRestartEnd(index), never)}) && slices.Contains(a.run.Replicas, restart.Replica) {
			isRestarted[restart.Replica] = true
		}
	}
	return len(isRestarted) > max(voterCount, 0)/2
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
	if m.hasLockDelay || waiter.isUncertain || end.time < m.findings.startTime {
		return
	}
	blocker, crash := m.findLastCrashedBlocker(waiter)
	if blocker == nil || m.lastRemovalTime > blocker.session.leaseEnd {
		return // blocker may have expired in the queue, behind a live claim that has left since
	}
	// A fault of waiter delays the takeover only if the lock could already have been granted.
	window := interval{min(max(waiter.created.time, blocker.session.leaseEnd), end.time), end.time}
	allowedFrom, isIsolated := crash, false
	for _, fault := range m.health[waiter.session.worker] {
		if !fault.overlaps(window) {
			continue
		}
		if !fault.isIsolation() {
			return
		}
		allowedFrom.start, isIsolated = max(allowedFrom.start, fault.end), true
	}
	if m.isOverdue(allowedFrom, blocker.session.lease, end.time) {
		m.reportOverdue(blocker, end, waiter.created.source)
	}
	if isIsolated {
		return // The wait measures the isolation.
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
