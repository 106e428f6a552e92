package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

// newFault returns a fault that lasts from 1 s to 21 s.
func newFault(kind history.FaultKind, replicas ...string) history.Fault {
	return history.Fault{Kind: kind, Replicas: replicas, Start: getInstantAtMs(1000), Injected: getInstantAtMs(1000), Repaired: getInstantAtMs(21000)}
}

func TestMajorityDependsOnTheRunningVotersOfEachSide(t *testing.T) {
	const kill, partition = history.FaultKill, history.FaultPartition
	for name, c := range map[string]struct {
		faults      []history.Fault
		hasMajority bool
	}{
		"minority is named":           {[]history.Fault{newFault(partition, "d", "e")}, true},
		"majority is named":           {[]history.Fault{newFault(partition, "a", "b", "c")}, true},
		"majority is named, one way":  {[]history.Fault{newFault(history.FaultOneWay, "a", "b", "c")}, true},
		"two of three members remain": {[]history.Fault{newFault(history.FaultRemove, "d"), newFault(history.FaultRemove, "e"), newFault(kill, "a")}, true},
		"named replica is stopped":    {[]history.Fault{newFault(partition, "a", "b", "c"), newFault(kill, "a")}, false},
		"partitions intersect":        {[]history.Fault{newFault(partition, "a", "b", "c"), newFault(partition, "c", "d", "e")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			steps := []step{newPut(5000, 1, 0xa), newSessionStep(history.KindSessionJeopardy, 12000, 1)}
			result := checkSteps(t, steps, func(run *history.Run) { run.Faults = c.faults })
			expectedCounts, expectedLoss := map[Promise]int{Majority: 1}, 20*time.Second
			if c.hasMajority {
				expectedCounts, expectedLoss = map[Promise]int{SessionSurvival: 1}, 0
			}
			require.Equal(t, expectedCounts, result.ViolationCounts)
			require.Equal(t, expectedLoss, result.MajorityLoss)
		})
	}
}

func TestUnfinishedRestartLastsUntilTheNextRestart(t *testing.T) {
	result := checkSteps(t, []step{
		newSessionStep(history.KindSessionJeopardy, 12000, 1), newSessionStep(history.KindSessionJeopardy, 40000, 2),
	}, func(run *history.Run) {
		run.Faults = []history.Fault{newFault(history.FaultKill, "a", "b")}
		run.Restarts = []history.Restart{
			{Replica: "c", Disk: "empty", Start: getInstantAtMs(1000)}, {Replica: "c", Start: getInstantAtMs(21000), Ready: getInstantAtMs(21100)},
		}
		run.Faults[0].Repaired = getInstantAtMs(50000)
	})
	require.Len(t, result.Violations, 1)
	requireViolation(t, result, SessionSurvival, []int{1})
}

func TestAddedMemberMayOrMayNotVoteUntilItsPromotionIsSeen(t *testing.T) {
	steps := []step{newPut(5000, 1, 0xa), newSessionStep(history.KindSessionJeopardy, 12000, 1)}
	for _, c := range []struct {
		replicaCount         int
		stopped              []string
		expectedIfItIsAVoter Promise
	}{{4, []string{"a", "b"}, Majority}, {3, []string{"b"}, SessionSurvival}} {
		checkWithPromotion := func(promoted time.Duration) *Result {
			return checkSteps(t, steps, func(run *history.Run) {
				run.Replicas, run.Faults = run.Replicas[:c.replicaCount], []history.Fault{newFault(history.FaultKill, c.stopped...)}
				run.Additions = []history.Addition{{Replica: "a", Start: getInstantAtMs(100), Promoted: promoted}}
			})
		}
		requirePass(t, checkWithPromotion(0))
		require.Equal(t, map[Promise]int{c.expectedIfItIsAVoter: 1}, checkWithPromotion(getInstantAtMs(900)).ViolationCounts)
	}
}

func TestOnlyAWorkerThatCannotReachTheMajorityMayLoseItsSession(t *testing.T) {
	cutClients := func(replicas ...string) history.Fault {
		fault := newFault(history.FaultPartition, replicas...)
		fault.IncludesClients = true
		return fault
	}
	for name, c := range map[string]struct {
		fault history.Fault
		// Worker 1 is pinned to a, and worker 2 is not pinned.
		expectedViolationCount int
	}{
		"pinned replica is stopped":         {newFault(history.FaultKill, "a"), 1},
		"pinned replica is in the minority": {newFault(history.FaultPartition, "b", "c", "d"), 1},
		"pinned replica is in the majority": {newFault(history.FaultPartition, "a", "b", "c"), 2},
		"another replica is cut off":        {cutClients("b"), 2},
		"no client reaches the majority":    {cutClients("a", "b", "c"), 0},
		"no majority exists":                {newFault(history.FaultPause, "a", "b", "c"), 2},
	} {
		t.Run(name, func(t *testing.T) {
			steps := []step{newSessionStep(history.KindSessionExpired, 21100, 1), newSessionStep(history.KindSessionExpired, 21100, 2)}
			result := checkSteps(t, steps, func(run *history.Run) {
				run.Faults, run.PinnedTasks = []history.Fault{c.fault}, []history.PinnedTask{{Replica: "a", FirstWorker: 1, LastWorker: 1}}
			})
			require.Len(t, result.Violations, c.expectedViolationCount)
			if c.expectedViolationCount > 0 {
				requireViolation(t, result, SessionSurvival, []int{1})
			}
			require.True(t, result.Health.IsHealthy(1, 0, never), "the report would exclude the worker's operations")
		})
	}
}

// isolateWorker2 pins worker 2 to a replica that is stopped from startMs until endMs.
func isolateWorker2(startMs, endMs int) func(*history.Run) {
	return func(run *history.Run) {
		fault := newFault(history.FaultKill, "a")
		fault.Start, fault.Injected, fault.Repaired = getInstantAtMs(startMs), getInstantAtMs(startMs), getInstantAtMs(endMs)
		run.Faults, run.PinnedTasks = []history.Fault{fault}, []history.PinnedTask{{Replica: "a", FirstWorker: 2, LastWorker: 2}}
	}
}

func TestShortIsolationExcusesNoLostSession(t *testing.T) {
	steps := []step{newSessionStep(history.KindSessionExpired, 21100, 2)}
	requireViolation(t, checkSteps(t, steps, isolateWorker2(18000, 21000)), SessionSurvival, []int{0})
}

// The holder crashes at 1 s, and the waiter is isolated when the lease ends.
func TestIsolationOfAWaiterOnlyPostponesTheTakeoverBound(t *testing.T) {
	checkGrant := func(grantMs int) *Result {
		return checkSteps(t, []step{
			newAcquire(10, 1, 1, 50), newAcquire(20, 2, 2, 0), newCrash(1000, 1), newWait(30, 3, 2, 51).withEnd(grantMs),
		}, isolateWorker2(12000, 14000))
	}
	requirePass(t, checkGrant(29800))
	require.Equal(t, map[Promise]int{LeaseExpiry: 1}, checkGrant(30200).ViolationCounts)
}
