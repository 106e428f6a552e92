package audit

import (
	"slices"
	"sort"
	"time"
)

// lockVersion is the state of a lock from revision on.
type lockVersion struct {
	revision         uint64
	holders, waiters []claim
	// delayedBy has the sessions with a lock-delay that expired as holders since the last grant.
	delayedBy []uint64
}

func (l lockVersion) isCompatible(mode string) bool {
	return len(l.holders) == 0 || mode == "shared" && l.holders[0].Mode == "shared"
}

// grant has the events of one sequencer. released is zero if the grant never ended.
type grant struct{ acquired, released event }

type claimKey struct {
	path    string
	session uint64
}

func (c *checker) findLock(path string, revision uint64) lockVersion {
	versions := c.locks[path]
	if count := sort.Search(len(versions), func(index int) bool { return versions[index].revision > revision }); count > 0 {
		return versions[count-1]
	}
	return lockVersion{}
}

// isCurrentGrant reports whether sequencer held the lock at some revision in [first, last].
func (c *checker) isCurrentGrant(path string, sequencer, first, last uint64) bool {
	g := c.grants[sequencer]
	if g == nil || g.acquired.Path != path || g.acquired.Revision > last {
		return false
	}
	// A sequencer is stale during the whole removal of its session.
	removal := c.getSession(g.acquired.Session).firstRemovalRevision
	return (g.released.Revision == 0 || g.released.Revision > first) && (removal == 0 || removal > first)
}

// mayHaveEnded reports whether the session of a grant may have ended by a time. Its sequencer is stale
// from the deadline or close on, which can precede the first revision of its removal.
func (c *checker) mayHaveEnded(sequencer uint64, at time.Duration) bool {
	g := c.grants[sequencer]
	if g == nil {
		return false
	}
	facts := c.getSession(g.acquired.Session)
	hasExpired := g.released.Cause == "session_expired" && facts.validUntil <= at
	wasClosed := g.released.Cause == "session_closed" && len(facts.closes) > 0 && facts.closes[0].Start <= at
	return (hasExpired || wasClosed) && c.isRemovalTimely(facts, facts.firstRemovalRevision, at)
}

func (c *checker) replayLocks() {
	var lastSequencer uint64
	for _, e := range c.events {
		if e.Session == 0 {
			continue
		}
		previous := c.findLock(e.Path, e.Revision)
		next := lockVersion{e.Revision, slices.Clone(previous.holders), slices.Clone(previous.waiters), slices.Clone(previous.delayedBy)}
		switch e.Type {
		case "lock_acquired":
			if e.Sequencer <= lastSequencer {
				c.reportViolation(ruleSequencers, "%v follows sequencer %d", e, lastSequencer)
			}
			lastSequencer = e.Sequencer
			c.applyGrant(&next, e)
		case "lock_released":
			next.holders = c.removeClaim(next.holders, e)
			if g := c.grants[e.Sequencer]; g != nil {
				g.released = e
			}
			if e.Cause == "session_expired" && c.getSession(e.Session).opened.LockDelay > 0 {
				next.delayedBy = append(next.delayedBy, e.Session)
			}
		case "waiter_added":
			next.waiters = append(next.waiters, e.claim)
		case "waiter_removed":
			next.waiters = c.removeClaim(next.waiters, e)
		}
		c.locks[e.Path] = append(c.locks[e.Path], next)
	}
}

func (c *checker) applyGrant(lock *lockVersion, e event) {
	if !lock.isCompatible(e.Mode) || hasSession(lock.holders, e.Session) {
		c.reportViolation(ruleExclusion, "%v while the holders are %v", e, lock.holders)
	}
	if e.Cause == "queue_advanced" && len(lock.waiters) > 0 && lock.waiters[0] == (claim{Session: e.Session, Mode: e.Mode}) {
		lock.waiters = lock.waiters[1:]
	} else if e.Cause != "requested" || len(lock.waiters) > 0 {
		c.reportViolation(ruleQueue, "%v while the waiters are %v", e, lock.waiters)
	}
	lock.holders, lock.delayedBy = append(lock.holders, e.claim), nil
	c.grants[e.Sequencer] = &grant{acquired: e}
}

func hasSession(claims []claim, session uint64) bool {
	return slices.ContainsFunc(claims, func(existing claim) bool { return existing.Session == session })
}

func (c *checker) removeClaim(claims []claim, e event) []claim {
	index := slices.Index(claims, e.claim)
	if index < 0 {
		c.reportViolation(ruleWatches, "%v removes none of the claims %v", e, claims)
		return claims
	}
	return slices.Delete(claims, index, index+1)
}

// checkLockEvents checks that each lock event had a reason and that no due grant is missing.
func (c *checker) checkLockEvents() {
	requests := map[claimKey][]*record{}
	for _, r := range c.requests {
		if r.Kind == kindAcquire || r.Kind == kindRelease {
			key := claimKey{r.Path, r.Session}
			requests[key] = append(requests[key], r)
		}
	}
	for _, e := range c.events {
		if e.Session == 0 {
			continue
		}
		if !c.isExplained(e, requests[claimKey{e.Path, e.Session}]) {
			c.reportViolation(ruleAtMostOnce, "no request explains the event %v", e)
		}
		if lock := c.findLock(e.Path, e.Revision); len(lock.waiters) > 0 && lock.isCompatible(lock.waiters[0].Mode) && len(lock.delayedBy) == 0 {
			c.reportViolation(ruleQueue, "the first waiter of %+v has no grant after %v", lock, e)
		}
		if e.Type == "lock_acquired" {
			c.checkLockDelay(e)
		}
	}
}

func (c *checker) isExplained(e event, requests []*record) bool {
	wasReturned := slices.ContainsFunc(requests, func(r *record) bool { return r.Sequencer == e.Sequencer })
	switch {
	case e.Type == "lock_released" && e.Cause == "requested":
		return slices.ContainsFunc(requests, func(r *record) bool {
			// The Go client releases a grant that overtook the cancellation of its acquire.
			isCancelledAcquire := r.Kind == kindAcquire && r.Protocol != "http" && r.Outcome != outcomeOK && !wasReturned
			return isCancelledAcquire || r.Kind == kindRelease && r.Sequencer == e.Sequencer && c.canCause(r, e.Revision)
		})
	case e.Type == "lock_released" && e.Cause == "acquire_cancelled":
		return !wasReturned
	case e.Cause == "requested":
		// A failed acquire may have a claim until it returns; see checkFailedAcquires.
		return slices.ContainsFunc(requests, func(r *record) bool {
			return r.Kind == kindAcquire && formatMode(r.IsShared) == e.Mode && c.getMinRevision(r.Start) < e.Revision &&
				(r.Outcome == outcomeUnknown || e.Revision <= c.getMaxRevision(r.End))
		})
	default:
		return true
	}
}

func (c *checker) checkLockDelay(granted event) {
	versions := c.locks[granted.Path]
	index := sort.Search(len(versions), func(index int) bool { return versions[index].revision >= granted.Revision })
	for !slices.Contains(versions[index].holders, granted.claim) {
		index++
	}
	for _, id := range versions[max(index-1, 0)].delayedBy {
		expired := c.getSession(id)
		if end := expired.validUntil + expired.opened.LockDelay; c.getMinRevision(end) >= granted.Revision {
			c.reportViolation(ruleLockDelay, "%v was observed before %d, the end of the lock-delay of session %d", granted, end, id)
		}
	}
}

func (c *checker) checkLockReplies() {
	for _, r := range c.requests {
		switch {
		case r.Kind == kindHold:
			if !c.isCurrentGrant(r.Path, r.Sequencer, c.getMinRevision(r.Start), c.finalRevision) {
				c.reportViolation(ruleValidity, "the end of grant %v was observed before %s", c.grants[r.Sequencer], r)
			}
		case !r.isDefinite(), r.Code == "session_expired" && r.Session != 0:
		case r.Kind == kindAcquire:
			c.checkAcquire(r)
		case r.Kind == kindRelease, r.Kind == kindCheckSequencer:
			c.checkSequencerUse(r)
		case r.Kind == kindGetLock:
			if lock := c.findLock(r.Path, r.Revision); r.Code != "" || !slices.Equal(lock.holders, r.Holders) || !slices.Equal(lock.waiters, r.Waiters) {
				c.reportViolation(ruleReplies, "the lock is %+v: %s", lock, r)
			}
		}
	}
}

func (c *checker) checkAcquire(r *record) {
	switch g, lock := c.grants[r.Sequencer], c.findLock(r.Path, r.Revision); {
	case r.Code == "lock_held":
		if r.Wait == 0 && lock.isCompatible(formatMode(r.IsShared)) && len(lock.waiters)+len(lock.delayedBy) == 0 {
			c.reportViolation(ruleReplies, "the lock is %+v: %s", lock, r)
		}
	case r.Code == "failed_precondition":
		if !hasSession(lock.waiters, r.Session) {
			c.reportViolation(ruleReplies, "the session is no waiter of lock %+v: %s", lock, r)
		}
	case r.Code == "cancelled", r.Code == "already_held" && r.Sequencer == 0: // See checkFailedAcquires.
	case r.Code != "" && r.Code != "already_held":
		c.reportViolation(ruleReplies, "unexpected code: %s", r)
	case g == nil || g.acquired.Path != r.Path || g.acquired.claim != claim{r.Session, r.Sequencer, formatMode(r.IsShared)}:
		c.reportViolation(ruleDurability, "the event log has grant %v: %s", g, r)
	case !c.isCurrentGrant(r.Path, r.Sequencer, c.getMinRevision(r.Start), c.getMaxRevision(r.End)):
		c.reportViolation(ruleRealTime, "grant %v was not current during %s", g, r)
	}
}

func (c *checker) checkSequencerUse(r *record) {
	switch g := c.grants[r.Sequencer]; {
	case r.Outcome == outcomeRejected:
		if r.Code != "stale_sequencer" || c.isCurrentGrant(r.Path, r.Sequencer, r.Revision, c.finalRevision) && !c.mayHaveEnded(r.Sequencer, r.End) {
			c.reportViolation(ruleReplies, "the grant is %v: %s", g, r)
		}
	case !c.isCurrentGrant(r.Path, r.Sequencer, c.getMinRevision(r.Start), c.getMaxRevision(r.End)):
		c.reportViolation(ruleFencing, "the grant is %v: %s", g, r)
	case r.Kind == kindRelease && (g.released.Cause != "requested" || g.released.Revision > c.getMaxRevision(r.End)):
		c.reportViolation(ruleDurability, "the grant ended with %v: %s", g.released, r)
	}
}

// checkFailedAcquires follows what each session knows about its claims. Its requests are sequential.
func (c *checker) checkFailedAcquires() {
	mayHold, hasUnknownAcquire := map[claimKey]bool{}, map[claimKey]bool{}
	for _, r := range c.requests {
		key := claimKey{r.Path, r.Session}
		hasClaim := r.Code == "already_held" || r.Kind == kindAcquire && r.Code == "failed_precondition" ||
			r.Kind == kindGetLock && (hasSession(r.Holders, r.Session) || hasSession(r.Waiters, r.Session))
		switch {
		case hasClaim && !mayHold[key] && !hasUnknownAcquire[key]:
			c.reportViolation(ruleNoClaim, "%s", r)
		case r.Kind == kindAcquire && r.Outcome == outcomeUnknown:
			hasUnknownAcquire[key] = true
		case r.Kind == kindUndoAcquire && r.Outcome == outcomeOK:
			hasUnknownAcquire[key] = false
		case r.Outcome == outcomeOK && (r.Kind == kindAcquire || r.Kind == kindRelease):
			mayHold[key] = r.Kind == kindAcquire
		}
	}
}
