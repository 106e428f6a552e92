package checker

import (
	"testing"

	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// newDeferredClose ends session 1 at revision, and is answered between 20 ms and 100 ms.
func newDeferredClose(revision uint64) step {
	return newStep(history.KindCloseSession, 20, revision).withSession(1).withEnd(100).withFlags(history.FlagRemovalDeferred)
}

func TestAcceptsFilesAndClaimsUntilADeferredCloseIsAnswered(t *testing.T) {
	put, holder := newPut(10, 1, 0xa).withSession(1), newAcquire(10, 1, 1, 50)
	listedHolder := newWait(30, 3, 1, 50)
	listedHolder.Kind = history.KindGetLock
	for name, steps := range map[string][]step{
		"file":                                {put, newDeferredClose(2), newGet(30, 3, 1, 0xa), newMiss(110, 4)},
		"lock":                                {holder, newDeferredClose(2), newAcquire(30, 3, 2, 0).withCode(wire.Code_LOCK_HELD), newAcquire(110, 5, 2, 51)},
		"listed holder":                       {holder, newDeferredClose(2), listedHolder},
		"close without a revision of its own": {holder, newSequencerCheck(15, 1, 50), newDeferredClose(1)},
	} {
		t.Run(name, func(t *testing.T) { requirePass(t, checkSteps(t, steps, nil)) })
	}
}

func TestReportsWhatOutlivesADeferredClose(t *testing.T) {
	put, holder := newPut(10, 1, 0xa).withSession(1), newAcquire(10, 1, 1, 50)
	runViolationCases(t, Durability, []violationCase{
		{"ended session acquires", []step{newDeferredClose(1), newAcquire(30, 2, 1, 50)}, nil, []int{0, 1}},
	})
	runViolationCases(t, Linearizability, []violationCase{
		{"file is read after the answer", []step{put, newDeferredClose(2), newGet(110, 3, 1, 0xa)}, nil, []int{0, 1, 2}},
		{"file is absent before the end", []step{put, newDeferredClose(3), newMiss(30, 2)}, nil, []int{0, 2}},
	})
	runViolationCases(t, MutualExclusion, []violationCase{
		{"sequencer is current after the end", []step{holder, newDeferredClose(2), newSequencerCheck(30, 3, 50)}, nil, []int{0, 1, 2}},
		{"sequencer is current after the answer", []step{holder, newDeferredClose(2), newSequencerCheck(110, 2, 50)}, nil, []int{0, 1, 2}},
		{"lock is held after the answer", []step{holder, newDeferredClose(2), newAcquire(110, 3, 2, 0).withCode(wire.Code_LOCK_HELD)}, nil, []int{0, 2}},
	})
}
