package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

const groupPath = "/d/group"

// newOwnership returns a handler call of shard 0.
func newOwnership(startMs, endMs int, session, sequencer uint64) step {
	s := newValidity(startMs, endMs, session, sequencer)
	s.Kind, s.LockPath = history.KindShardOwned, groupPath
	return s
}

func newShardCount(sentMs int, shardCount uint64) step {
	return newStep(history.KindShardCount, sentMs, 0).withPath(groupPath).withValue(shardCount)
}

// checkGroupSteps adds a group of workers 1 to 3, which has one shard from 100 ms and none from 60 s.
func checkGroupSteps(t *testing.T, steps ...step) *Result {
	t.Helper()
	steps = slices.Concat(steps, []step{newShardCount(100, 1), newShardCount(60_000, 0)})
	for worker := range uint64(3) {
		steps = append(steps, step{Kind: history.KindGroupJoin, Worker: worker + 1, Path: groupPath, Completed: runStart})
	}
	return checkSteps(t, steps, nil)
}

func newCrash(completedMs int, worker uint64) step {
	return step{Kind: history.KindWorkerCrash, Worker: worker, Completed: getInstantAtMs(completedMs)}
}

func TestMeasuresUnownedPeriodsByCause(t *testing.T) {
	result := checkGroupSteps(t,
		newOwnership(10, 1000, 1, 1), newSequencerCheck(500, 1, 1), newRelease(1001, 2, 1, 1),
		newOwnership(1030, 2005, 2, 2), newSequencerCheck(1500, 2, 2), newCrash(2000, 2),
		newOwnership(14_000, 61_000, 3, 3), newSequencerCheck(15_000, 3, 3),
		newShardCount(20_000, 2), newOwnership(20_200, 21_010, 1, 4).withPath("/d/other").withValue(1), newShardCount(21_000, 1))
	requirePass(t, result)
	require.Equal(t, 1, result.ShardCount)
	require.Equal(t, []UnownedPeriod{
		{CausePlannedMove, getInstantAtMs(1000), getInstantAtMs(1030), true},
		{CauseCrash, getInstantAtMs(2000), getInstantAtMs(14_000), true},
		{CauseResize, getInstantAtMs(20_000), getInstantAtMs(20_200), false},
	}, result.UnownedPeriods)
}

func TestReportsTwoOwnersOfAShard(t *testing.T) {
	result := checkGroupSteps(t, newOwnership(10, 1000, 1, 1), newOwnership(990, 61_000, 2, 2))
	requireViolation(t, result, MutualExclusion, []int{0, 1})
}

func TestReportsAShardThatIsTakenFromALiveSession(t *testing.T) {
	result := checkGroupSteps(t, newSequencerCheck(500, 1, 1), newSequencerCheck(1500, 2, 2), newOwnership(10, 1000, 1, 1), newOwnership(1030, 61_000, 2, 2))
	requireViolation(t, result, MutualExclusion, []int{0, 1})
}

func TestReportsAShardThatStaysUnowned(t *testing.T) {
	first := newOwnership(10, 1000, 1, 1)
	requireViolation(t, checkGroupSteps(t, first), LeaseExpiry, []int{0})
	requireViolation(t, checkGroupSteps(t, first, newOwnership(25_000, 61_000, 3, 3), newCrash(1000, 1)), LeaseExpiry, []int{0, 1})
	require.Equal(t, 1, checkGroupSteps(t, newOwnership(10, 61_000, 1, 1), newShardCount(1000, 2)).ViolationCounts[LeaseExpiry])

	// The shard can have been given to worker 2, which had crashed too.
	requirePass(t, checkGroupSteps(t, first, newOwnership(25_000, 61_000, 3, 3), newCrash(1000, 1), newCrash(12_000, 2)))
	requirePass(t, checkGroupSteps(t, first, newCrash(1000, 1), newCrash(1000, 2), newCrash(1000, 3)))
}

func TestOnlyAWorkerOfAGroupIsGrantedALockWithoutARequest(t *testing.T) {
	release := newRelease(1010, 3, 2, 2)
	requirePass(t, checkGroupSteps(t, newOwnership(10, 1000, 1, 1), newRelease(1001, 2, 1, 1), release, newOwnership(1030, 61_000, 3, 3)))
	requireViolation(t, checkSteps(t, []step{release}, nil), MutualExclusion, []int{0})
}

func TestOnlyTheShardsThatTheDrillHasBrokenMayStayUnserved(t *testing.T) {
	broken := step{Kind: history.KindShardsBroken, Path: groupPath, Value: 1, Completed: getInstantAtMs(1000)}
	result := checkGroupSteps(t, newOwnership(10, 1001, 1, 1), broken)
	requirePass(t, result)
	require.Equal(t, map[ShardLifetime]int{{getInstantAtMs(100), getInstantAtMs(1000)}: 1}, result.ShardCountByLifetime)

	result = checkGroupSteps(t, newOwnership(10, 1001, 1, 1), broken, newShardCount(2000, 2))
	require.Equal(t, 1, result.ViolationCounts[LeaseExpiry])
}

func TestAbortedGroupHasNoMeasuredShards(t *testing.T) {
	join := step{Kind: history.KindGroupJoin, Worker: 1, Path: groupPath, Completed: runStart}
	result := checkSteps(t, []step{join, newShardCount(100, 1), newOwnership(10, 1000, 1, 1)}, nil)
	require.Zero(t, result.ShardCount, "a report would show these shards as never served")
}

func TestReportsTwoOwnersOfAShardOfAnAbortedGroup(t *testing.T) {
	steps := []step{newOwnership(10, 1000, 1, 1), newOwnership(990, 2000, 2, 2), newShardCount(100, 1)}
	for worker := range uint64(2) {
		steps = append(steps, step{Kind: history.KindGroupJoin, Worker: worker + 1, Path: groupPath, Completed: runStart})
	}
	requireViolation(t, checkSteps(t, steps, nil), MutualExclusion, []int{0, 1})
}
