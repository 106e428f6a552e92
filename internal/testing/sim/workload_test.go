package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Without faults, a dense workload reaches the rare interleavings of requests at a low cost.
func TestWorkloadReachesEveryFeatureOfTheModel(t *testing.T) {
	chosen := newSettings(3)
	chosen.hasAccessRules, chosen.sharedLockProbability = true, 0.5
	chosen.bounds = state.SimulationBounds{
		ExpiryWorkPerEntry: 1, WorkPerStep: 1, WatchSegmentBytes: 256, FileHistoryBytes: 8192,
	}
	features := []string{
		stateCancelledBeforeArrival, stateClaimCancelled, stateEphemeralFileDeleted, stateLockShared, stateGrantDelayed,
		stateWatchResumed, stateCursorCompacted, stateMutationDenied, stateReadDenied, stateWrongSecret,
		stateRemovalDeferred, stateWatchDelivered, stateWaitGranted,
		statePastFileRead, statePastFileDenied, statePastPointEvicted,
	}
	result := runScenario(*firstSeed, nil, func(s *simulation) {
		s.startCell(chosen)
		for range 5 {
			s.startWorkload(30 * time.Millisecond).lockDelayMs = 200
		}
		// The rarest feature occurs a few times in minRoundCount rounds, so any change of timing can make it miss them.
		const minRoundCount, maxRoundCount = 20, 200
		isMissing := func(name string) bool { return s.result.Coverage[name] == 0 }
		for round := 0; round < minRoundCount || round < maxRoundCount && slices.ContainsFunc(features, isMissing); round++ {
			s.runFor(3 * time.Second)
			// A lock-delay needs a holder's session to expire, which is rare without faults.
			for _, path := range slices.Sorted(maps.Keys(s.model.locks)) {
				if claims := s.model.locks[path].claims; len(claims) > 0 {
					s.sendOnce(s.hosts[0], &wire.Request{Operation: &wire.Request_RevokeSession{RevokeSession: &wire.RevokeSession{SessionId: claims[0].SessionId}}})
				}
			}
		}
	})
	require.Nil(t, result.Violation)
	for _, name := range features {
		require.Positive(t, result.Coverage[name], name)
		t.Logf("%d times: %s", result.Coverage[name], name)
	}
}
