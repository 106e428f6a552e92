package audit

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"
)

// The rules by which violations are grouped.
const (
	ruleDurability  = "an acknowledged mutation is never lost"
	ruleAtMostOnce  = "a request takes effect at most once, and not after a definite failure"
	ruleSameResult  = "every copy of a request returns the first result"
	ruleRealTime    = "a reply reflects everything that was acknowledged before the request"
	ruleReplies     = "a reply matches the state at its revision"
	ruleExclusion   = "an exclusive holder is the only holder"
	ruleSequencers  = "each grant has a larger sequencer"
	ruleFencing     = "a stale sequencer is rejected"
	ruleQueue       = "waiters are served in order and without delay"
	ruleNoClaim     = "a failed acquire leaves neither holder nor waiter"
	ruleValidity    = "a session or lock that is reported as valid has not ended"
	ruleLockDelay   = "nobody gets a lock during its lock-delay"
	ruleExpiry      = "the session of a crashed client expires"
	ruleSessionEnd  = "the end of a session removes exactly its ephemeral files and then its claims, in bounded steps"
	ruleSurvival    = "a healthy client keeps its session"
	ruleMajority    = "nothing is answered without a majority"
	ruleWatches     = "a watch delivers each event once and in order"
	ruleSecret      = "a session accepts no mutation without its secret"
	ruleFloor       = "a cold start on unverified disks raises revisions, sequencers and session IDs"
	ruleErrorFormat = "an error has one class and the documented form"
)

// minFloorIncrease separates a raised floor from missing events. Two cold starts are further apart, in microseconds.
const minFloorIncrease = 10_000

// checker takes the cell's event log as a claimed serial order, and verifies the claim: requests explain
// every event, the log explains every reply, and the order agrees with real time.
type checker struct {
	// history is sorted by Start. requests is history with one record for all copies of a keyed request.
	history, requests []*record
	violations        map[string][]string

	events                         []event
	initialRevision, finalRevision uint64
	// observations has each reply that reported a higher revision than all earlier replies.
	observations []observation
	// writes has the acknowledged writes by Start, each with the lowest revision of it and its successors.
	writes []observation

	files    map[string][]fileVersion
	locks    map[string][]lockVersion
	grants   map[uint64]*grant
	sessions map[uint64]*sessionFacts
}

type observation struct {
	at       time.Duration
	revision uint64
}

// checkHistory returns the messages of the violations of each rule.
func checkHistory(history []*record) map[string][]string {
	c := &checker{
		history: history, violations: map[string][]string{}, files: map[string][]fileVersion{},
		locks: map[string][]lockVersion{}, grants: map[uint64]*grant{}, sessions: map[uint64]*sessionFacts{},
	}
	for _, step := range []func(){
		c.loadEventLog, c.mergeCopies, c.collectSessions, c.replayLocks, c.indexTimes, c.replayFiles, c.collectSessionEnds,
		c.checkRealTime, c.checkFileReplies, c.checkLockReplies, c.checkLockEvents, c.checkFailedAcquires,
		c.checkSessions, c.checkWatches, c.checkOutages, c.checkSecrets, c.checkFloors,
	} {
		step()
	}
	return c.violations
}

func (c *checker) reportViolation(rule, format string, arguments ...any) {
	c.violations[rule] = append(c.violations[rule], fmt.Sprintf("%.2000s", fmt.Sprintf(format, arguments...)))
}

func (c *checker) loadEventLog() {
	var floors []uint64
	for _, r := range c.history {
		if r.Kind == kindReboot {
			floors = append(floors, r.Floor)
		}
		if r.Kind == kindEventLog {
			c.events, c.initialRevision, c.finalRevision = append(c.events, r.Events...), r.AfterRevision, r.Revision
		}
	}
	slices.SortStableFunc(c.events, func(a, b event) int { return cmp.Compare(a.Revision, b.Revision) })
	previous := c.initialRevision
	for _, e := range c.events {
		isRaised := e.Revision > previous+minFloorIncrease && len(floors) > 0 && e.Revision > floors[0]
		if e.Revision > previous+1 && !isRaised {
			c.reportViolation(ruleWatches, "the event log has no event between revisions %d and %d", previous, e.Revision)
		}
		previous = e.Revision
	}
}

// getEvents returns the events of the revisions in (after, last].
func (c *checker) getEvents(after, last uint64) []event {
	findEnd := func(revision uint64) int {
		return sort.Search(len(c.events), func(index int) bool { return c.events[index].Revision > revision })
	}
	return c.events[findEnd(after):findEnd(max(after, last))]
}

// mergeCopies represents the copies of a keyed request by the earliest Start and the first definite reply.
func (c *checker) mergeCopies() {
	requestsByKey := map[string]*record{}
	for _, r := range c.history {
		if r.Outcome == outcomeMalformed {
			c.reportViolation(ruleErrorFormat, "%s", r)
		}
		switch first := requestsByKey[r.Key]; {
		case r.Key == "":
			c.requests = append(c.requests, r)
		case first == nil:
			requestsByKey[r.Key] = new(*r)
			c.requests = append(c.requests, requestsByKey[r.Key])
		case !first.isDefinite() && r.Outcome != outcomeNotExecuted:
			first.End, first.request, first.reply = r.End, r.request, r.reply
		case r.isDefinite() && !isSameResult(first, r):
			c.reportViolation(ruleSameResult, "%s differs from %s", r, first)
		}
	}
}

func isSameResult(a, b *record) bool {
	return a.Code == b.Code && a.Session == b.Session && a.Sequencer == b.Sequencer && slices.Equal(a.Files, b.Files) &&
		(a.Revision == b.Revision || a.Wait != 0) // A waiting acquire consists of several mutations.
}

func (c *checker) indexTimes() {
	var all []observation
	for _, r := range c.requests {
		revision := r.Revision
		if granted := c.grants[r.Sequencer]; r.Kind == kindAcquire && granted != nil {
			revision = max(revision, granted.acquired.Revision)
		}
		if r.isDefinite() {
			all = append(all, observation{r.End, revision})
		}
		if r.Kind == kindWrite && r.Outcome == outcomeOK {
			c.writes = append(c.writes, observation{r.Start, r.Revision})
		}
	}
	slices.SortFunc(all, func(a, b observation) int { return cmp.Compare(a.at, b.at) })
	c.observations = []observation{{-1, c.initialRevision}}
	for _, next := range all {
		if next.revision > c.observations[len(c.observations)-1].revision {
			c.observations = append(c.observations, next)
		}
	}
	for index := len(c.writes) - 2; index >= 0; index-- {
		c.writes[index].revision = min(c.writes[index].revision, c.writes[index+1].revision)
	}
}

// getMinRevision returns a lower bound of the cell's revision at a time.
func (c *checker) getMinRevision(at time.Duration) uint64 {
	return c.observations[sort.Search(len(c.observations), func(index int) bool { return c.observations[index].at >= at })-1].revision
}

// getMaxRevision returns an upper bound of the cell's revision at a time.
func (c *checker) getMaxRevision(at time.Duration) uint64 {
	if next := sort.Search(len(c.writes), func(index int) bool { return c.writes[index].at > at }); next < len(c.writes) {
		return c.writes[next].revision - 1
	}
	return c.finalRevision
}

// canCause reports whether the outcome and the Start of r allow that r produced revision.
func (c *checker) canCause(r *record, revision uint64) bool {
	return (r.Outcome == outcomeOK || r.Outcome == outcomeUnknown) && c.getMinRevision(r.Start) < revision
}

func (c *checker) checkRealTime() {
	for _, r := range c.requests {
		switch minimum := c.getMinRevision(r.Start); {
		case r.Revision == 0 || !r.isDefinite():
		case r.Revision > c.finalRevision:
			c.reportViolation(ruleDurability, "the final revision is %d: %s", c.finalRevision, r)
		case r.Kind == kindWatchBatch:
		case r.Revision < minimum, r.Kind == kindWrite && r.Outcome == outcomeOK && r.Revision == minimum:
			c.reportViolation(ruleRealTime, "revision %d was observed before %s", minimum, r)
		}
	}
}

func isAtOrBelow(path, directory string) bool {
	return path == directory || directory == "/" || strings.HasPrefix(path, directory) && path[len(directory)] == '/'
}

func (c *checker) checkWatches() {
	for _, r := range c.requests {
		if r.Kind != kindWatchBatch && r.Kind != kindEventLog {
			continue
		}
		expected := slices.DeleteFunc(slices.Clone(c.getEvents(r.AfterRevision, r.Revision)), func(e event) bool {
			return !isAtOrBelow(e.Path, r.Path) || (e.Session != 0) != r.WatchesLocks
		})
		if r.Revision < r.AfterRevision || !slices.Equal(r.Events, expected) {
			c.reportViolation(ruleWatches, "expected %d events, %.500s: %s", len(expected), fmt.Sprint(expected), r)
		}
	}
}

func (c *checker) checkFloors() {
	for index, start := range c.requests {
		if start.Kind != kindColdStart {
			continue
		}
		for _, r := range c.requests[index+1:] {
			if r.Outcome == outcomeOK && (r.Kind == kindWrite && r.Revision <= start.Floor || r.Kind == kindOpenSession && r.Session <= start.Floor) {
				c.reportViolation(ruleFloor, "%s follows %s", r, start)
			}
		}
		for sequencer, g := range c.grants {
			if g.acquired.Revision > start.Floor && sequencer <= start.Floor {
				c.reportViolation(ruleFloor, "%v follows %s", g.acquired, start)
			}
		}
	}
}

func (c *checker) checkOutages() {
	for index, outage := range c.history {
		if outage.Kind != kindOutage {
			continue
		}
		for _, r := range c.history[index+1:] {
			if r.Start > outage.End {
				break
			}
			isFromCell := r.Revision != 0 && r.Kind != kindWatchBatch || r.Outcome == outcomeOK &&
				slices.Contains([]string{kindAcquire, kindOpenSession, kindCheckSequencer}, r.Kind)
			if isFromCell && r.isDefinite() && r.End < outage.End {
				c.reportViolation(ruleMajority, "%s during %s", r, outage)
			}
		}
	}
}
