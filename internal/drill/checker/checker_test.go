package checker

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func requirePass(t testing.TB, result *Result) {
	t.Helper()
	require.Empty(t, result.Violations)
	require.Empty(t, result.Inconclusive)
}

func TestAcceptsValidHistories(t *testing.T) {
	holder, standby := newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0)
	crash := newSessionStep(history.KindWorkerCrash, 1000, 1)
	jeopardy := newSessionStep(history.KindSessionJeopardy, 12000, 1)
	for _, c := range []struct {
		name    string
		steps   []step
		editRun func(*history.Run)
	}{
		{"unknown put takes effect after its caller gave up", []step{
			newPut(10, 0, 0xa).withUnknownOutcome(), newPut(20, 1, 0xb), newGet(30, 1, 1, 0xb), newGet(9000, 2, 2, 0xa),
		}, nil},
		{"unknown put explains a mismatch", []step{
			newPut(10, 1, 0xa), newPut(20, 0, 0xb).withUnknownOutcome(),
			newPut(30, 2, 0xc).withCondition(wire.Condition_MODIFY_REVISION, 1).withCode(wire.Code_REVISION_MISMATCH),
		}, nil},
		{"transaction writes two files at one revision", []step{
			newPut(10, 1, 0xa), newPut(10, 1, 0xb).withPath("/other").withFlags(history.FlagContinuation),
		}, nil},
		{"shared grants from the queue are seen out of order", []step{
			holder, standby.withFlags(history.FlagShared).withRequestID(1), newAcquire(30, 3, 3, 0).withFlags(history.FlagShared).withRequestID(2),
			newRelease(40, 4, 1, 50), newWait(50, 4, 3, 52), newRelease(60, 5, 3, 52), newWait(70, 5, 2, 51), newSequencerCheck(80, 5, 51),
		}, nil},
		{"unknown release frees the lock", []step{holder, newRelease(20, 0, 1, 50).withUnknownOutcome(), newAcquire(30, 3, 2, 51)}, nil},
		{"expired holder is stale but still blocks", []step{
			holder, crash, newSequencerCheck(12100, 1, 50).withCode(wire.Code_STALE_SEQUENCER),
			newAcquire(12200, 2, 2, 0).withCode(wire.Code_LOCK_HELD), newAcquire(12300, 4, 2, 51),
		}, nil},
		{"crashed waiter expires behind a live holder", []step{
			holder, standby, newAcquire(30, 3, 3, 0), newSessionStep(history.KindWorkerCrash, 1000, 2),
			newRelease(40000, 5, 1, 50), newWait(40, 5, 3, 51).withEnd(40001),
		}, nil},
		{"outage delays a takeover", []step{holder, standby, crash, newWait(30, 3, 2, 51).withEnd(44000)}, removeMajority(2000, 32000)},
		{"stalled cell delays a takeover", []step{
			holder, standby, crash, newPut(2000, 3, 0xa).withEnd(32000), newWait(30, 4, 2, 51).withEnd(44000),
		}, nil},
		{"jeopardy in a long outage", []step{jeopardy}, removeMajority(3000, 30000)},
		{"jeopardy in a stall of an external cell", []step{newPut(2500, 1, 0xa).withEnd(12500), jeopardy}, useExternalCell},
		{"expiry after an external cell stalled for the grace period", []step{
			newSessionStep(history.KindRenewSession, 4000, 1).withEnd(57000).withUnknownOutcome(),
			jeopardy, newSessionStep(history.KindSessionExpired, 57000, 1),
		}, useExternalCell},
		{"expiry after the grace period", []step{newSessionStep(history.KindSessionExpired, 57000, 1)}, removeMajority(3000, 60000)},
		{"paused worker loses its session", []step{
			newSessionStep(history.KindWorkerPause, 100, 1).withEnd(20000), jeopardy, newSessionStep(history.KindSessionExpired, 20100, 1),
		}, nil},
		{"read under the master lease after the majority is lost", []step{newMiss(1020, 1)}, removeMajority(1000, 9000)},
		{"request waits for the majority", []step{newPut(2000, 1, 0xa).withEnd(9100)}, removeMajority(1000, 9000)},
	} {
		t.Run(c.name, func(t *testing.T) { requirePass(t, checkSteps(t, c.steps, c.editRun)) })
	}
}

func TestMeasuresTakeover(t *testing.T) {
	result := checkSteps(t, []step{
		newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0), newSessionStep(history.KindWorkerCrash, 999, 1),
		newWait(30, 3, 2, 51).withEnd(12250),
	}, nil)
	requirePass(t, result)
	require.Equal(t, []Takeover{{11250 * time.Millisecond, 250 * time.Millisecond, true}}, result.Takeovers)
}

func TestShortWorkerFaultExcusesNothing(t *testing.T) {
	newPause := func(worker uint64) step { return newSessionStep(history.KindWorkerPause, 5000, worker).withEnd(5100) }
	for _, kind := range []history.Kind{history.KindSessionJeopardy, history.KindSessionExpired} {
		result := checkSteps(t, []step{newPause(1), newSessionStep(kind, 12500, 1)}, nil)
		requireViolation(t, result, SessionSurvival, []int{1})
	}
	result := checkSteps(t, []step{
		newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0), newSessionStep(history.KindWorkerCrash, 999, 1),
		newPause(2), newWait(30, 3, 2, 51).withEnd(30000),
	}, nil)
	require.Len(t, result.Takeovers, 1)
	require.Equal(t, map[Promise]int{LeaseExpiry: 1}, result.ViolationCounts)

	put := newPut(100, 1, 0xa)
	result = checkSteps(t, []step{
		newStep(history.KindWatchStart, 10, 0).withPath(put.Path), put, newPause(0), newStep(history.KindWatchEnd, 18000, 0),
	}, nil)
	require.Equal(t, map[Promise]int{WatchDelivery: 1}, result.ViolationCounts)
}

func TestCountsEvidenceOfEachPromise(t *testing.T) {
	require.Zero(t, checkSteps(t, nil, removeMajority(1000, 3000)).Evidence)
	result := checkSteps(t, []step{
		newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0), newSessionStep(history.KindWorkerCrash, 999, 1),
		newPut(2000, 3, 0xa).withEnd(3100).withRequestID(7).withFlags(history.FlagDeduplicated), newGet(4000, 3, 3, 0xa),
		newSessionStep(history.KindRenewSession, 5000, 2), newWait(30, 4, 2, 51).withEnd(14250),
	}, func(run *history.Run) {
		removeMajority(1000, 3000)(run)
		run.Restarts = []history.Restart{{Replica: "a", Start: getInstantAtMs(3000), Ready: getInstantAtMs(3050), ReadyRevision: 2}}
	})
	requirePass(t, result)
	require.Equal(t, Evidence{
		AcknowledgedWrites: 1, RepeatedMutations: 1, AnsweredReads: 1, LockDecisions: 2, Expiries: 1, SurvivingSessions: 1, CallsInOutages: 1, Recoveries: 1,
	}, result.Evidence)
}

// A read on a second machine misses a write that was acknowledged 4 ms earlier, by the runner's clock.
func TestAllowsForClockUncertainty(t *testing.T) {
	directory, run := t.TempDir(), newRun()
	writeSteps(t, directory, run, []step{newStep(history.KindAudit, 0, 0), newPut(10, 2, 0xa)})
	writeSteps(t, directory, run, []step{newMiss(5015, 1)})
	run.Files[1].ClockOffset = -5 * time.Second
	for uncertainty, expectedCount := range map[time.Duration]int{3 * time.Millisecond: 1, 5 * time.Millisecond: 0} {
		run.Files[1].ClockUncertainty = uncertainty
		result, err := Check(t.Context(), directory, run, Options{})
		require.NoError(t, err)
		require.Len(t, result.Violations, expectedCount, "uncertainty %v", uncertainty)
	}
}

func TestIncompleteEvidenceIsInconclusive(t *testing.T) {
	audit, partialAudit := newStep(history.KindAudit, 0, 0), newStep(history.KindAudit, 20, 5)
	partialAudit.Value = 2
	for expectedReason, c := range map[string]struct {
		steps  []step
		damage func(path string, run *history.Run) error
	}{
		"no such file":            {nil, func(path string, _ *history.Run) error { return os.Remove(path) }},
		"truncated":               {nil, func(path string, _ *history.Run) error { return os.Truncate(path, 19) }},
		"agent lost":              {nil, func(_ string, run *history.Run) error { run.Errors = []string{"agent lost"}; return nil }},
		"were not compared":       {nil, func(_ string, run *history.Run) error { run.FinalStates = nil; return nil }},
		"cannot be compared":      {nil, func(_ string, run *history.Run) error { run.FinalStates[0].AppliedIndex++; return nil }},
		"no final audit":          {[]step{newPut(10, 1, 0xa)}, nil},
		"but no final audit":      {[]step{newPut(10, 1, 0xa), partialAudit}, nil},
		"without a revision":      {[]step{audit, newPut(10, 0, 0xa)}, nil},
		"whose creation it lacks": {[]step{newAcquire(10, 1, 1, 50)}, nil},
	} {
		t.Run(expectedReason, func(t *testing.T) {
			directory, run := t.TempDir(), newRun()
			writeSteps(t, directory, run, c.steps)
			if c.damage != nil {
				require.NoError(t, c.damage(filepath.Join(directory, run.Files[0].Path), run))
			}
			result, err := Check(t.Context(), directory, run, Options{})
			require.NoError(t, err)
			require.Empty(t, result.Violations)
			require.Len(t, result.Inconclusive, 1)
			require.Contains(t, result.Inconclusive[0], expectedReason)
		})
	}
}

func TestKeepsEarliestViolationsAndCountsAll(t *testing.T) {
	steps := []step{newPut(1, 2, 0xa).withPath("/other")}
	for index := range 2000 {
		steps = append(steps, newMiss(5000-index*2, 1))
	}
	result := checkSteps(t, steps, nil)
	require.Equal(t, map[Promise]int{Linearizability: 2000}, result.ViolationCounts)
	require.Len(t, result.Violations, maxViolationsPerPromise)
	require.Equal(t, 1003.0, result.Violations[0].TimeMs)
}

func TestCancelledCheckIsAnError(t *testing.T) {
	directory, run := t.TempDir(), newRun()
	writeSteps(t, directory, run, []step{newMiss(10, 1)})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Check(ctx, directory, run, Options{})
	require.ErrorIs(t, err, context.Canceled)
}
