package checker

import (
	"time"

	"github.com/rookline/lockcell/internal/drill/history"
)

// applyGrant makes c, a waiter or a new claim, the holder of sequencer e.identity by revision.
func (m *lockModel) applyGrant(c *claim, e *entry, revision uint64) {
	isDirect := e.kind == history.KindAcquire && e.code == 0
	// Shared grants from the queue can be seen in any order.
	previous := &m.lastGrant
	if c.isShared && !isDirect {
		previous = &m.lastExclusiveGrant
	}
	if e.identity <= previous.sequencer {
		m.findings.add(MutualExclusion, e.completed, listSources(e.source, previous.created.source),
			"sequencer %d does not exceed the earlier sequencer %d", e.identity, previous.sequencer)
	}
	isWaiter := m.claimBySession[c.sessionID] == c
	if isWaiter && e.kind == history.KindWaitLock {
		m.checkTakeover(c, occurrence{e.completed, e.source}, true)
	}
	if isDirect || isWaiter && !c.isUncertain {
		m.evictWaitersBefore(c, e, revision)
	}
	if !c.isShared || len(m.holders) == 1 && !m.holders[0].isShared {
		for len(m.holders) > 0 {
			m.evictHolder(m.holders[0], e, revision)
		}
	}
	if existing := m.claimBySession[c.sessionID]; existing != nil && existing.sequencer != 0 {
		m.evictHolder(existing, e, revision)
	} else if existing != nil {
		m.removeClaim(existing)
	}
	c.sequencer, c.created = e.identity, occurrence{e.completed, e.source}
	if c.isUncertain {
		c.isUncertain, c.requestID = false, 0
	}
	m.claimBySession[c.sessionID], m.holders = c, append(m.holders, c)
	if c.sequencer > m.lastGrant.sequencer {
		m.lastGrant = *c
	}
	if !c.isShared {
		m.lastExclusiveGrant = *c
	}
}

// evictHolder removes a holder that, as e shows, no longer held the lock at revision.
func (m *lockModel) evictHolder(holder *claim, e *entry, revision uint64) {
	m.removeClaim(holder)
	m.lastRemovalTime = m.frontier.findCommitBound(revision)
	if !m.mayClaimHaveEnded(holder, m.lastRemovalTime, revision) {
		m.reportEarlyLoss(holder, e, m.lastRemovalTime, MutualExclusion)
	}
}

// reportEarlyLoss reports that c had ended by instant. healthyPromise applies if its worker was healthy.
func (m *lockModel) reportEarlyLoss(c *claim, e *entry, instant time.Duration, healthyPromise Promise) {
	promise := healthyPromise
	if !m.health.IsHealthy(c.session.worker, instant-c.session.lease, instant) {
		promise = LeaseExpiry
	}
	m.findings.add(promise, instant, listSources(e.source, c.created.source, c.session.lastRenewal.source),
		"%v shows that session %d lost its claim (sequencer %d) without a release, at least %v before the end of its lease",
		e.kind, c.sessionID, c.sequencer, roundDuration(c.session.leaseEnd-instant))
}

// evictWaitersBefore removes the waiters that had to leave the queue before c could be granted.
func (m *lockModel) evictWaitersBefore(c *claim, e *entry, revision uint64) {
	for index := 0; index < len(m.waiters) && m.waiters[index] != c; {
		waiter := m.waiters[index]
		// A shared waiter was granted together with c, and an uncertain one may be behind c.
		if waiter.isShared && c.isShared || waiter.isUncertain {
			index++
			continue
		}
		if !m.mayClaimHaveEnded(waiter, m.frontier.findCommitBound(revision), revision) {
			m.findings.add(MutualExclusion, e.completed, listSources(e.source, c.created.source, waiter.created.source),
				"sequencer %d was granted ahead of session %d, which was earlier in the queue", e.identity, waiter.sessionID)
			waiter.isUncertain = true
			continue
		}
		m.removeClaim(waiter)
	}
}
