package audit

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sample is a history by record ID.
type sample map[string]*record

// addRecord adds a record that lasts from second to half a second later.
func (s sample) addRecord(id, kind string, second int, arguments request, result reply) {
	start := time.Duration(second) * time.Second
	s[id] = &record{ID: id, Kind: kind, Worker: "worker", Start: start, End: start + time.Second/2, request: arguments, reply: result}
}

func (s sample) getEvent(index int) *event { return &s["log"].Events[index] }

func (s sample) checkRecords() map[string][]string {
	// The recorder reads file events and lock events with separate watches.
	fileLog, lockLog := s["log"], new(*s["log"])
	lockLog.WatchesLocks, lockLog.Events = true, slices.DeleteFunc(slices.Clone(fileLog.Events), func(e event) bool { return e.Session == 0 })
	fileLog.Events = slices.DeleteFunc(fileLog.Events, func(e event) bool { return e.Session != 0 })
	s["lock log"] = lockLog
	return checkHistory(slices.SortedFunc(maps.Values(s), func(a, b *record) int { return cmp.Compare(a.Start, b.Start) }))
}

// newSample returns a correct history. Session 1 holds a lock and expires, and session 2 gets the lock.
func newSample() sample {
	s := sample{}
	succeedAt := func(revision uint64) reply { return reply{Outcome: outcomeOK, Revision: revision} }
	newPut := func(text string) []change { return []change{{Path: "/d/f", Text: text, RepeatCount: 1}} }
	fence := []condition{{Type: "sequencer", Path: "/l", Sequencer: 7}}
	first, waiter, second := claim{1, 7, "exclusive"}, claim{2, 0, "exclusive"}, claim{2, 8, "exclusive"}
	version := file{Path: "/d/f", CreateRevision: 11, ModifyRevision: 12}
	version.setContent([]byte("b"))
	events := []event{
		0: {Type: "file_created", Path: "/d/f", Cause: "requested", Revision: 11},
		1: {Type: "file_modified", Path: "/d/f", Cause: "requested", Revision: 12},
		2: {Type: "lock_acquired", Path: "/l", Cause: "requested", Revision: 13, claim: first},
		3: {Type: "file_created", Path: "/e", Cause: "requested", Revision: 14},
		4: {Type: "waiter_added", Path: "/l", Cause: "requested", Revision: 15, claim: waiter},
		5: {Type: "file_deleted", Path: "/e", Cause: "session_expired", Revision: 16},
		6: {Type: "lock_released", Path: "/l", Cause: "session_expired", Revision: 16, claim: first},
		7: {Type: "lock_acquired", Path: "/l", Cause: "queue_advanced", Revision: 16, claim: second},
		8: {Type: "lock_released", Path: "/l", Cause: "requested", Revision: 17, claim: second},
	}
	s.addRecord("put", kindWrite, 1, request{Key: "k", Changes: newPut("a")}, succeedAt(11))
	s.addRecord("unknown put", kindWrite, 2, request{Changes: newPut("b")}, reply{Outcome: outcomeUnknown})
	s.addRecord("get", kindGet, 3, request{Path: "/d/f"}, reply{Outcome: outcomeOK, Revision: 12, Files: []file{version}})
	s.addRecord("copy", kindWrite, 4, request{Key: "k", Changes: newPut("a")}, succeedAt(11))
	s.addRecord("list", kindList, 5, request{Path: "/d"}, reply{Outcome: outcomeOK, Revision: 12, Files: []file{version}})
	s.addRecord("open", kindOpenSession, 6, request{Session: 1, Lease: time.Second}, reply{Outcome: outcomeOK, ValidUntil: 12 * time.Second})
	s.addRecord("acquire", kindAcquire, 7, request{Path: "/l", Session: 1, Sequencer: 7}, succeedAt(13))
	s.addRecord("fenced put", kindWrite, 8, request{Session: 1, Conditions: fence, Changes: []change{{"/e", "e", 1, true}}}, succeedAt(14))
	s.addRecord("hold", kindHold, 9, request{Path: "/l", Session: 1, Sequencer: 7}, reply{})
	s.addRecord("try", kindAcquire, 10, request{Path: "/l", Session: 2}, reply{Outcome: outcomeRejected, Code: "lock_held", Revision: 14})
	s.addRecord("wait", kindAcquire, 12, request{Path: "/l", Session: 2, Sequencer: 8, Wait: time.Second}, succeedAt(16))
	s.addRecord("stale put", kindWrite, 13, request{Conditions: fence, Changes: newPut("c")}, reply{Outcome: outcomeRejected, Code: "stale_sequencer", Revision: 16})
	s.addRecord("get lock", kindGetLock, 14, request{Path: "/l", Session: 2}, reply{Outcome: outcomeOK, Revision: 16, Holders: []claim{second}})
	s.addRecord("release", kindRelease, 15, request{Path: "/l", Session: 2, Sequencer: 8}, succeedAt(17))
	s.addRecord("crash", kindCrash, 16, request{}, reply{Message: "worker"})
	s.addRecord("watch", kindWatchBatch, 17, request{Path: "/d", AfterRevision: 10}, reply{Outcome: outcomeOK, Revision: 17, Events: slices.Clone(events[:2])})
	s.addRecord("log", kindEventLog, 18, request{Path: "/", AfterRevision: 10}, reply{Outcome: outcomeOK, Revision: 17, Events: events})
	return s
}

func TestCheckerAcceptsCorrectHistory(t *testing.T) {
	require.Empty(t, newSample().checkRecords())
}

func TestCheckerRejectsWrongHistories(t *testing.T) {
	for _, testCase := range []struct {
		name, expectedRule string
		modify             func(sample)
	}{
		{"lost write", ruleDurability, func(s sample) { s["stale put"].reply = reply{Outcome: outcomeOK, Revision: 17} }},
		{"lost grant", ruleDurability, func(s sample) { s["acquire"].Sequencer = 6 }},
		{"revision above the final one", ruleDurability, func(s sample) { s["release"].Revision = 18 }},
		{"write executed twice", ruleAtMostOnce, func(s sample) { delete(s, "unknown put") }},
		{"effect after not_executed", ruleAtMostOnce, func(s sample) { s["unknown put"].Outcome = outcomeNotExecuted }},
		{"content that nobody wrote", ruleAtMostOnce, func(s sample) { s["unknown put"].Changes[0].Text = "z" }},
		{"effect before its request", ruleAtMostOnce, func(s sample) { s["unknown put"].Start = 4 * time.Second }},
		{"release without a request", ruleAtMostOnce, func(s sample) { delete(s, "release") }},
		{"close without a request", ruleAtMostOnce, func(s sample) { s.getEvent(5).Cause, s.getEvent(6).Cause = "session_closed", "session_closed" }},
		{"two causes of one end", ruleSessionEnd, func(s sample) { s.getEvent(5).Cause = "session_closed" }},
		{"copy with another result", ruleSameResult, func(s sample) { s["copy"].Revision = 12 }},
		{"stale read", ruleRealTime, func(s sample) { s["list"].reply = reply{Outcome: outcomeOK, Revision: 10} }},
		{"wrong metadata", ruleReplies, func(s sample) { s["get"].Files[0].CreateRevision = 12 }},
		{"wrong not_modified", ruleReplies, func(s sample) { s["get"].CachedRevision, s["get"].IsNotModified = 11, true }},
		{"incomplete listing", ruleReplies, func(s sample) { s["list"].Files = nil }},
		{"ignored condition", ruleReplies, func(s sample) { s["put"].Conditions = []condition{{Type: "exists", Path: "/x"}} }},
		{"wrong holders", ruleReplies, func(s sample) { s["get lock"].Holders = nil }},
		{"lock_held for a free lock", ruleReplies, func(s sample) { s["try"].Path = "/free" }},
		{"session_expired for a live session", ruleReplies, func(s sample) { s.addRecord("lost", kindSessionLost, 7, request{Session: 1}, reply{}) }},
		{"partial transaction", ruleDurability, func(s sample) { s["fenced put"].Changes = append(s["fenced put"].Changes, change{Path: "/d/f"}) }},
		{"two holders", ruleExclusion, func(s sample) { s["log"].Events = slices.Delete(s["log"].Events, 6, 7) }},
		{"reused sequencer", ruleSequencers, func(s sample) { s.getEvent(7).Sequencer = 7 }},
		{"write with a stale sequencer", ruleFencing, func(s sample) { s["fenced put"].Conditions[0].Sequencer = 6 }},
		{"check of a stale sequencer", ruleFencing, func(s sample) {
			s.addRecord("check", kindCheckSequencer, 14, request{Path: "/l", Sequencer: 7}, reply{Outcome: outcomeOK})
		}},
		{"overtaken waiter", ruleQueue, func(s sample) { s.getEvent(4).Session = 3 }},
		{"missing grant", ruleQueue, func(s sample) { s["log"].Events = s["log"].Events[:7] }},
		{"grant after a failed acquire", ruleNoClaim, func(s sample) { s["wait"].reply = reply{Outcome: outcomeRejected, Code: "lock_held"} }},
		{"early expiry", ruleValidity, func(s sample) { s["open"].ValidUntil = 13 * time.Second }},
		{"lost lock reported as valid", ruleValidity, func(s sample) { s["hold"].Start = 13 * time.Second }},
		{"ignored lock-delay", ruleLockDelay, func(s sample) { s["open"].LockDelay = time.Second }},
		{"remaining ephemeral file", ruleSessionEnd, func(s sample) { s["log"].Events = slices.Delete(s["log"].Events, 5, 6) }},
		{"deleted permanent file", ruleSessionEnd, func(s sample) { s["fenced put"].Changes[0].IsEphemeral = false }},
		{"expired healthy session", ruleSurvival, func(s sample) { s["open"].MustSurvive = true }},
		{"read without a majority", ruleMajority, func(s sample) { s["outage"] = &record{Kind: kindOutage, Start: 2 * time.Second, End: 4 * time.Second} }},
		{"read at the start of an outage", ruleMajority, func(s sample) {
			s["outage"] = &record{Kind: kindOutage, Start: s["get"].Start - 1, End: 4 * time.Second}
		}},
		{"close without the secret", ruleSecret, func(s sample) {
			s.addRecord("other", kindWithoutSecret, 11, request{Operation: kindCloseSession, Session: 1}, reply{Outcome: outcomeOK})
		}},
		{"denial despite the secret", ruleSecret, func(s sample) { s["try"].Code = "permission_denied" }},
		{"claim after an undone acquire", ruleNoClaim, func(s sample) {
			s["wait"].reply = reply{Outcome: outcomeUnknown}
			s.addRecord("undo", kindUndoAcquire, 13, request{Path: "/l", Session: 2}, reply{Outcome: outcomeOK})
		}},
		{"revision below the floor", ruleFloor, func(s sample) {
			s.addRecord("start", kindColdStart, 0, request{Floor: 100}, reply{})
			delete(s, "open")
		}},
		{"session ID below the floor", ruleFloor, func(s sample) { s.addRecord("start", kindColdStart, 0, request{Floor: 5}, reply{}) }},
		{"sequencer below the floor", ruleFloor, func(s sample) { s.addRecord("start", kindColdStart, 11, request{Floor: 14}, reply{}) }},
		{"raised revision without a reboot", ruleWatches, func(s sample) { s.getEvent(8).Revision, s["log"].Revision = 1e6, 1e6 }},
		{"missing revision after a reboot", ruleWatches, func(s sample) {
			s.addRecord("reboot", kindReboot, 0, request{Floor: 5}, reply{})
			s.getEvent(8).Revision, s["log"].Revision = 18, 18
		}},
		{"skipped event", ruleWatches, func(s sample) { s["watch"].Events = s["watch"].Events[1:] }},
		{"reordered events", ruleWatches, func(s sample) { slices.Reverse(s["watch"].Events) }},
		{"error without a class", ruleErrorFormat, func(s sample) { s["try"].Outcome = outcomeMalformed }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s := newSample()
			testCase.modify(s)
			require.Contains(t, s.checkRecords(), testCase.expectedRule)
		})
	}
}

// newLargeSessionSample returns a correct history, in which a close removes 600 files and a lock at revisions 13 and 15.
func newLargeSessionSample() sample {
	s, holder := sample{}, claim{1, 7, "exclusive"}
	var changes []change
	created, deleted := []event{{Type: "lock_acquired", Path: "/l", Cause: "requested", Revision: 11, claim: holder}}, []event{}
	for index := range uint64(600) {
		path := fmt.Sprint("/large/", index)
		changes = append(changes, change{path, "x", 1, true})
		created = append(created, event{Type: "file_created", Path: path, Cause: "requested", Revision: 12})
		deleted = append(deleted, event{Type: "file_deleted", Path: path, Cause: "session_closed", Revision: 13 + 2*(index/maxRemovalsPerStep)})
	}
	deleted = slices.Insert(deleted, maxRemovalsPerStep, event{Type: "file_created", Path: "/f", Cause: "requested", Revision: 14})
	events := slices.Concat(created, deleted, []event{{Type: "lock_released", Path: "/l", Cause: "session_closed", Revision: 15, claim: holder}})
	s.addRecord("acquire", kindAcquire, 1, request{Path: "/l", Session: 1, Sequencer: 7}, reply{Outcome: outcomeOK, Revision: 11})
	s.addRecord("fill", kindWrite, 2, request{Session: 1, Changes: changes}, reply{Outcome: outcomeOK, Revision: 12})
	s.addRecord("close", kindCloseSession, 3, request{Session: 1}, reply{Outcome: outcomeOK, Revision: 13})
	s["close"].End = 6 * time.Second
	s.addRecord("put", kindWrite, 4, request{Changes: []change{{"/f", "x", 1, false}}}, reply{Outcome: outcomeOK, Revision: 14})
	s.addRecord("check", kindCheckSequencer, 5, request{Path: "/l", Sequencer: 7}, reply{Outcome: outcomeRejected, Code: "stale_sequencer", Revision: 14})
	s.addRecord("log", kindEventLog, 7, request{Path: "/", AfterRevision: 10}, reply{Outcome: outcomeOK, Revision: 15, Events: events})
	return s
}

func TestCheckerVerifiesRemovalInSteps(t *testing.T) {
	require.Empty(t, newLargeSessionSample().checkRecords())
	for _, testCase := range []struct {
		name, expectedRule string
		modify             func(sample)
	}{
		{"early answer to the close", ruleSessionEnd, func(s sample) { s["close"].End = s["put"].Start - 1 }},
		{"close without removal_deferred", ruleSessionEnd, func(s sample) { s["close"].Protocol = "http" }},
		{"lock removed before a file", ruleSessionEnd, func(s sample) { s.getEvent(len(s["log"].Events) - 1).Revision = 13 }},
		{"step above the limit", ruleSessionEnd, func(s sample) { s.getEvent(len(s["log"].Events) - 2).Revision = 13 }},
		{"small session at two revisions", ruleSessionEnd, func(s sample) {
			s["fill"].Changes = []change{s["fill"].Changes[0], s["fill"].Changes[599]}
			s["log"].Events = slices.DeleteFunc(s["log"].Events, func(e event) bool {
				return !slices.Contains([]string{"/l", "/f", "/large/0", "/large/599"}, e.Path)
			})
		}},
		{"current sequencer between steps", ruleFencing, func(s sample) { s["check"].reply = reply{Outcome: outcomeOK} }},
		{"fenced write between steps", ruleFencing, func(s sample) { s["put"].Conditions = []condition{{Type: "sequencer", Path: "/l", Sequencer: 7}} }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			s := newLargeSessionSample()
			testCase.modify(s)
			require.Contains(t, s.checkRecords(), testCase.expectedRule)
		})
	}
}

func TestCheckerCountsOnlyServiceTowardExpiry(t *testing.T) {
	for interval, isLate := range map[time.Duration]bool{maxServingGap: true, 2 * maxServingGap: false} {
		c := &checker{violations: map[string][]string{}}
		for revision := range uint64(1000) {
			c.observations = append(c.observations, observation{time.Duration(revision) * interval, revision})
		}
		c.checkCrashedSession(1, &sessionFacts{opened: record{request: request{Lease: defaultLease}}, ended: event{Revision: 999}}, 0)
		require.Equal(t, isLate, len(c.violations[ruleExpiry]) > 0, "interval %v", interval)
	}
}

func TestCheckerBoundsTheDelayOfARemoval(t *testing.T) {
	c := &checker{}
	for revision := range uint64(1000) {
		c.observations = append(c.observations, observation{time.Duration(revision) * maxServingGap, revision})
	}
	c.writes = c.observations
	small, large := &sessionFacts{removals: make([]event, maxImmediateRemovals)}, &sessionFacts{removals: make([]event, maxImmediateRemovals+1)}
	require.False(t, c.isRemovalTimely(small, 10, 0))
	require.True(t, c.isRemovalTimely(large, 10, 0))
	require.False(t, c.isRemovalTimely(large, 100, 0))
}

// In the sample, the holder's deadline is second 12, and its session is removed in revision 16.
func TestCheckerAcceptsAStaleSequencerBeforeItsReleaseOnlyAtExpiry(t *testing.T) {
	for name, testCase := range map[string]struct {
		isAccepted bool
		modify     func(sample)
	}{
		"after the deadline":  {true, func(sample) {}},
		"before the deadline": {false, func(s sample) { s["stale"].End = 12*time.Second - 1 }},
		"without an expiry":   {false, func(s sample) { s.getEvent(6).Cause = "requested" }},
		"before a write that precedes the removal": {false, func(s sample) {
			s["fenced put"].Start, s["fenced put"].End = 12*time.Second+1, 12*time.Second+2
			s["stale"].Revision = 13
		}},
	} {
		for _, kind := range []string{kindWrite, kindCheckSequencer} {
			s := newSample()
			arguments := request{Path: "/l", Sequencer: 7}
			if kind == kindWrite {
				arguments = s["stale put"].request
			}
			delete(s, "try")
			s.addRecord("stale", kind, 11, arguments, reply{Outcome: outcomeRejected, Code: "stale_sequencer", Revision: 14})
			s["stale"].End = 12 * time.Second
			testCase.modify(s)
			if violations := s.checkRecords(); testCase.isAccepted {
				require.Empty(t, violations, "%s %s", kind, name)
			} else {
				require.Contains(t, strings.Join(violations[ruleReplies], "\n"), s["stale"].String(), "%s %s", kind, name)
			}
		}
	}
}

func TestDamagedDisksStayAMinority(t *testing.T) {
	all := replicas{{Name: "r1"}, {Name: "r2"}, {Name: "r3"}, {Name: "r4"}, {Name: "r5"}}
	for _, corrupted := range append(replicas{nil}, all...) {
		f := &faultInjector{random: rand.New(rand.NewPCG(1, 1)), corrupted: corrupted}
		pickedCounts := map[int]bool{}
		for range 100 {
			picked := f.pickDisks(all)
			require.Same(t, all[0], picked[0], "the first replica is usually the primary")
			pickedCounts[len(slices.Compact(getNames(picked)))] = true
			require.True(t, len(picked) == 1 || corrupted == nil || slices.Contains(picked, corrupted), "picked %v", getNames(picked))
		}
		require.Equal(t, map[int]bool{1: true, 2: true}, pickedCounts)
	}
}

func TestCheckerRejectsAFencedWriteBeforeADelayedRemoval(t *testing.T) {
	// The close is at revision 12, the put at 13, and the removal at 14 and 15.
	newDelayedSample := func() sample {
		s := newLargeSessionSample()
		for index, e := range s["log"].Events {
			s.getEvent(index).Revision = cmp.Or(map[uint64]uint64{13: 14, 14: 13}[e.Revision], e.Revision)
		}
		slices.SortStableFunc(s["log"].Events, func(a, b event) int { return cmp.Compare(a.Revision, b.Revision) })
		s["close"].Revision, s["check"].Revision, s["put"].Revision = 12, 12, 13
		s["check"].Start, s["check"].End = s["close"].Start+1, s["close"].Start+2
		return s
	}
	require.Empty(t, newDelayedSample().checkRecords())
	for name, modify := range map[string]func(sample){
		"after the close":       func(s sample) { delete(s, "check") },
		"after stale_sequencer": func(s sample) { s["close"].Revision = 0 },
	} {
		s := newDelayedSample()
		s["put"].Conditions = []condition{{Type: "sequencer", Path: "/l", Sequencer: 7}}
		modify(s)
		require.Contains(t, s.checkRecords(), ruleFencing, name)
	}
}
