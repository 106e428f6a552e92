package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// successorBase starts the revisions, sequencers and session IDs of the promoted cell.
const successorBase = 1 << 45

// promoteAtRevision adds a promotion from 5 s to 6 s.
func promoteAtRevision(revision uint64, isPlanned bool) func(*history.Run) {
	return func(run *history.Run) {
		run.Standbys = []string{"s1", "s2", "s3"}
		run.Promotion = &history.Promotion{
			Start: getInstantAtMs(5000), End: getInstantAtMs(6000), Revision: revision, IsPlanned: isPlanned,
		}
	}
}

func newSuccessorAcquire(sentMs int, sequencer uint64) []step {
	creation := newSessionStep(history.KindCreateSession, sentMs-10, successorBase).withValue(12000)
	return []step{creation, newAcquire(sentMs, successorBase+1, successorBase, sequencer).withReplica("s1")}
}

func TestPromotedCellHasExactlyTheHistoryUpToItsRevision(t *testing.T) {
	// The replaced cell still serves after the promotion.
	writes := []step{newPut(10, 1, 0xa), newPut(20, 2, 0xb), newPut(30, 3, 0xc), newPut(8000, 4, 0xd)}
	check := func(last step, isPlanned bool) *Result {
		return checkSteps(t, append(writes[:4:4], last), promoteAtRevision(2, isPlanned))
	}
	result := check(newGet(7000, successorBase, 2, 0xb), false)
	requirePass(t, result)
	require.Equal(t, PromotionResult{
		FirstAnswer: getInstantAtMs(7001), LostWriteCount: 2, LossDuration: 7970 * time.Millisecond,
	}, result.Promotion)

	require.NotEmpty(t, check(newGet(7000, successorBase, 1, 0xa), false).Violations, "a shorter history")
	require.NotEmpty(t, check(newGet(7000, successorBase, 3, 0xc), false).Violations, "a longer history")
	requireViolation(t, check(newGet(9000, 3, 3, 0xc), false), Linearizability, []int{3, 4})
	requireViolation(t, check(newGet(7000, successorBase, 2, 0xb), true), Durability, []int{2})
}

func TestPromotedCellExceedsEverySequencer(t *testing.T) {
	lostGrant := newAcquire(10, 3, 1, 50).withReplica("a")
	check := func(sequencer uint64) *Result {
		steps := append([]step{lostGrant}, newSuccessorAcquire(20000, sequencer)...)
		return checkSteps(t, steps, promoteAtRevision(2, false))
	}
	requirePass(t, check(successorBase))
	requireViolation(t, check(50), MutualExclusion, []int{0, 2})
}

func TestPromotedCellWaitsForTheLeasesOfAStoppedCell(t *testing.T) {
	held := []step{
		newAcquire(10, 1, 1, 50), newValidity(11, 11000, 1, 50),
		newSessionStep(history.KindSessionExpired, 11000, 1),
		newSequencerCheck(6500, successorBase, 50).withCode(wire.Code_STALE_SEQUENCER),
	}
	check := func(further ...step) *Result {
		return checkSteps(t, append(held[:4:4], further...), promoteAtRevision(1, false))
	}
	requirePass(t, check(newSuccessorAcquire(7000, 0)...))
	requirePass(t, check(newSuccessorAcquire(18000, successorBase)...))
	requireViolation(t, check(newSuccessorAcquire(7000, successorBase)...), MutualExclusion, []int{1, 5})
	// Only sequencers protect against a cell that is merely cut off.
	requirePass(t, check(append(newSuccessorAcquire(7000, successorBase), newMiss(8000, 1))...))
	requireViolation(t, check(newSuccessorAcquire(40000, 0)...), MutualExclusion, []int{0, 5})
}

func TestMeasuresStandbyLag(t *testing.T) {
	result := checkSteps(t, []step{newPut(99, 1, 0xa), newPut(199, 2, 0xb)}, func(run *history.Run) {
		run.StandbySamples = []history.StandbySample{
			{Time: getInstantAtMs(150), Revision: 1}, {Time: getInstantAtMs(250), Revision: 0},
		}
	})
	expected := []StandbyLag{{getInstantAtMs(150), 0}, {getInstantAtMs(250), 150 * time.Millisecond}}
	require.Equal(t, expected, result.StandbyLags)
}
