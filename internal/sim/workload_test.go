package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/state"
)

// Without faults, a dense workload reaches the rare interleavings of requests at a low cost.
func TestWorkloadReachesEveryFeatureOfTheModel(t *testing.T) {
	chosen := newSettings(3)
	chosen.hasAccessRules, chosen.sharedLockProbability = true, 0.5
	chosen.bounds = state.SimulationBounds{ExpiryWorkPerEntry: 1, WorkPerStep: 1, WatchSegmentBytes: 256}
	result := runScenario(*firstSeed, nil, func(s *simulation) {
		s.startCell(chosen)
		for range 5 {
			s.startWorkload(30 * time.Millisecond)
		}
		s.runFor(time.Minute)
	})
	require.Nil(t, result.Violation)
	for _, name := range []string{
		stateCancelledBeforeArrival, stateClaimCancelled, stateEphemeralFileDeleted, stateLockShared, stateGrantDelayed,
		stateWatchResumed, stateCursorCompacted, stateMutationDenied, stateReadDenied, stateWrongSecret, stateRemovalDeferred,
	} {
		require.Positive(t, result.Coverage[name], name)
		t.Logf("%d times: %s", result.Coverage[name], name)
	}
}
