package audit

import (
	"slices"
	"sort"
	"strings"
	"time"
)

const (
	// maxServingGap is the longest time between two new revisions that counts as uninterrupted service.
	maxServingGap = 50 * time.Millisecond
	// maxRenewalDelay bounds the time of service for which a fault holds the last renewal of a crashed worker.
	maxRenewalDelay = 10 * time.Second
	// One revision removes at most maxRemovalsPerStep files and claims of a session, and all of them if
	// there are at most maxAtomicRemovals.
	maxRemovalsPerStep = 512
	maxAtomicRemovals  = 250
	// The removal of more than maxImmediateRemovals may begin in a later entry, within maxRemovalDelay of service.
	maxImmediateRemovals = 16
	maxRemovalDelay      = 2 * time.Second
)

// sessionFacts is what the history says about one session.
type sessionFacts struct {
	opened     record
	closes     []*record
	validUntil time.Duration
	// ended is the first event that the end of the session caused, or zero.
	ended event
	// removals are the events that removed its ephemeral files and claims.
	removals                                  []event
	firstRemovalRevision, lastRemovalRevision uint64
}

func (c *checker) getSession(id uint64) *sessionFacts {
	if c.sessions[id] == nil {
		c.sessions[id] = new(sessionFacts)
	}
	return c.sessions[id]
}

func (c *checker) collectSessions() {
	for _, r := range c.history {
		if r.ValidUntil != 0 {
			facts := c.getSession(r.Session)
			facts.validUntil = max(facts.validUntil, r.ValidUntil)
		}
	}
	for _, r := range c.requests {
		switch {
		case r.Kind == kindOpenSession && r.Outcome == outcomeOK:
			facts := c.getSession(r.Session)
			if facts.opened.Kind != "" {
				c.reportViolation(ruleDurability, "%s has the session ID of %s", r, &facts.opened)
			}
			facts.opened = *r
		case r.Kind == kindCloseSession:
			facts := c.getSession(r.Session)
			facts.closes = append(facts.closes, r)
		}
	}
}

func (c *checker) checkSessions() {
	c.checkFinalState()
	c.checkEndedGrants()
	crashTimes := map[string]time.Duration{}
	for _, r := range c.requests {
		switch {
		case r.Kind == kindCrash:
			crashTimes[r.Message] = r.Start
		case r.Kind == kindSessionLost && r.MustSurvive:
			c.reportViolation(ruleSurvival, "%s", r)
		case r.Kind == kindSessionLost, r.Code == "session_expired" && r.Session != 0:
			// No fault lasts for the grace period, so only the cell can have ended the session.
			facts, at := c.getSession(r.Session), max(r.Start, r.End)
			if !c.isRemovalTimely(facts, facts.ended.Revision, at) || facts.validUntil > at {
				c.reportViolation(ruleReplies, "the session was valid until %d and ended with %v: %s", facts.validUntil, facts.ended, r)
			}
		}
	}
	for id, facts := range c.sessions {
		c.checkSessionEnd(id, facts)
		c.checkRemovalSteps(id, facts)
		if crashedAt, hasCrashed := crashTimes[facts.opened.Worker]; hasCrashed {
			c.checkCrashedSession(id, facts, crashedAt)
		}
	}
}

func (c *checker) collectSessionEnds() {
	for _, e := range c.events {
		if !strings.HasPrefix(e.Cause, "session_") {
			continue
		}
		id := e.Session
		if id == 0 {
			id = c.findFile(e.Path, e.Revision-1).Owner
		}
		if id == 0 {
			c.reportViolation(ruleSessionEnd, "%v deletes a permanent file", e)
			continue
		}
		facts := c.getSession(id)
		if facts.ended.Revision == 0 {
			facts.ended = e
		}
		// A queue that advances drops an expired waiter before that waiter's session is removed.
		if e.Type != "waiter_removed" || len(facts.removals) > 0 {
			facts.removals = append(facts.removals, e)
			facts.firstRemovalRevision, facts.lastRemovalRevision = facts.removals[0].Revision, e.Revision
		}
		if facts.ended.Cause != e.Cause {
			c.reportViolation(ruleSessionEnd, "%v follows the end of session %d with %v", e, id, facts.ended)
		}
	}
}

// isRemovalTimely reports whether the removal of a session that had ended by a time may begin at revision.
// It precedes every later write, unless the session is large or waits behind a removal in several steps.
func (c *checker) isRemovalTimely(facts *sessionFacts, revision uint64, endedBy time.Duration) bool {
	maximum := c.getMaxRevision(endedBy)
	switch {
	case revision <= maximum:
		return true
	case c.measureService(endedBy, revision) > maxRemovalDelay:
		return false
	case len(facts.removals) > maxImmediateRemovals:
		return true
	}
	for _, other := range c.sessions {
		if other.firstRemovalRevision <= maximum && maximum < other.lastRemovalRevision {
			return true
		}
	}
	return false
}

// checkEndedGrants covers the revisions between the end of a session and its removal, where no event shows
// that a sequencer is stale: none is accepted after the revision of its session's close or of its own rejection.
func (c *checker) checkEndedGrants() {
	usesBySequencer := map[uint64][]*record{}
	for _, r := range c.requests {
		if r.Kind == kindCheckSequencer {
			usesBySequencer[r.Sequencer] = append(usesBySequencer[r.Sequencer], r)
		}
		for _, fence := range r.Conditions { // No write has two sequencer conditions.
			usesBySequencer[fence.Sequencer] = append(usesBySequencer[fence.Sequencer], r)
		}
	}
	for sequencer, g := range c.grants {
		lastAccepted := new(record)
		for _, r := range usesBySequencer[sequencer] {
			if r.Outcome == outcomeOK && r.Revision > lastAccepted.Revision {
				lastAccepted = r
			}
		}
		for _, r := range slices.Concat(usesBySequencer[sequencer], c.getSession(g.acquired.Session).closes) {
			isEnd := r.Code == "stale_sequencer" || r.Kind == kindCloseSession && r.Outcome == outcomeOK
			if isEnd && g.acquired.Revision <= r.Revision && r.Revision < lastAccepted.Revision {
				c.reportViolation(ruleFencing, "%s follows %s", lastAccepted, r)
			}
		}
	}
}

func (c *checker) checkRemovalSteps(id uint64, facts *sessionFacts) {
	countsByRevision := map[uint64]int{}
	for index, e := range facts.removals {
		if countsByRevision[e.Revision]++; countsByRevision[e.Revision] == maxRemovalsPerStep+1 {
			c.reportViolation(ruleSessionEnd, "revision %d removes over %d files and claims of session %d", e.Revision, maxRemovalsPerStep, id)
		}
		if index > 0 && e.Session == 0 && facts.removals[index-1].Type == "lock_released" && facts.removals[index-1].Revision < e.Revision {
			c.reportViolation(ruleSessionEnd, "%v follows %v", e, facts.removals[index-1])
		}
	}
	if len(countsByRevision) > 1 && len(facts.removals) <= maxAtomicRemovals {
		c.reportViolation(ruleSessionEnd, "small session %d is removed at several revisions: %v", id, countsByRevision)
	}
	for _, r := range facts.closes {
		lacksFlag := r.Protocol == "http" && (len(countsByRevision) > 1 || facts.lastRemovalRevision > r.Revision) && !r.IsRemovalDeferred
		if r.Outcome == outcomeOK && facts.ended.Cause == "session_closed" && (lacksFlag || facts.lastRemovalRevision > c.getMaxRevision(r.End)) {
			c.reportViolation(ruleSessionEnd, "the removal continued until revision %d after %s", facts.lastRemovalRevision, r)
		}
	}
}

// checkSecrets leaves it to checkSessions to verify that a session which is reported as expired has ended.
func (c *checker) checkSecrets() {
	for _, r := range c.requests {
		if r.isDefinite() && r.Code != "session_expired" && (r.Kind == kindWithoutSecret) != (r.Code == "permission_denied") {
			c.reportViolation(ruleSecret, "%s", r)
		}
	}
}

// checkFinalState relies on all sessions having ended before the event log was read.
func (c *checker) checkFinalState() {
	for path := range c.files {
		if version := c.findFile(path, c.finalRevision); version.Owner != 0 {
			c.reportViolation(ruleSessionEnd, "ephemeral file %+v remains", *version)
		}
	}
	for path := range c.locks {
		if lock := c.findLock(path, c.finalRevision); len(lock.holders)+len(lock.waiters) > 0 {
			c.reportViolation(ruleSessionEnd, "lock %s remains as %+v", path, lock)
		}
	}
}

func (c *checker) checkSessionEnd(id uint64, facts *sessionFacts) {
	switch facts.ended.Cause {
	case "":
	case "session_expired":
		if c.getMinRevision(facts.validUntil) >= facts.ended.Revision {
			c.reportViolation(ruleValidity, "session %d was valid until %d, but %v was observed earlier: %s", id, facts.validUntil, facts.ended, &facts.opened)
		}
	default:
		for _, r := range facts.closes {
			if c.canCause(r, facts.ended.Revision) {
				return
			}
		}
		c.reportViolation(ruleAtMostOnce, "no request explains the end of session %d with %v; its closes are %v", id, facts.ended, facts.closes)
	}
}

func (c *checker) checkCrashedSession(id uint64, facts *sessionFacts, crashedAt time.Duration) {
	if facts.opened.MustSurvive && facts.ended.Revision != 0 && facts.ended.Revision <= c.getMinRevision(crashedAt) {
		c.reportViolation(ruleSurvival, "session %d ended with %v while its worker was healthy", id, facts.ended)
	}
	// An outage may restart the lease once.
	remaining := 2*facts.opened.Lease + maxRenewalDelay - c.measureService(crashedAt, facts.ended.Revision)
	if remaining < 0 {
		c.reportViolation(ruleExpiry, "session %d of a worker that crashed at %d ended %v too late, with %v", id, crashedAt, -remaining, facts.ended)
	}
}

// measureService returns for how long the cell served between start and revision.
func (c *checker) measureService(start time.Duration, revision uint64) (duration time.Duration) {
	first := sort.Search(len(c.observations), func(index int) bool { return c.observations[index].at > start })
	for index := first + 1; index < len(c.observations) && c.observations[index].revision < revision; index++ {
		if gap := c.observations[index].at - c.observations[index-1].at; gap <= maxServingGap {
			duration += gap
		}
	}
	return duration
}
