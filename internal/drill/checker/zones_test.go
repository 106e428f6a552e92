package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

func TestSlowMembersExcuseNoSessionAndRemoveNoMajority(t *testing.T) {
	steps := []step{newPut(5000, 1, 0xa), newSessionStep(history.KindSessionJeopardy, 12000, 1)}
	for _, kind := range []history.FaultKind{
		history.FaultSlow, history.FaultLinkLimit, history.FaultDiskLimit, history.FaultZoneDelay,
	} {
		result := checkSteps(t, steps, func(run *history.Run) {
			run.Faults = []history.Fault{newFault(kind, run.Replicas...)}
		})
		require.Equal(t, map[Promise]int{SessionSurvival: 1}, result.ViolationCounts, kind)
		require.Zero(t, result.MajorityLoss, kind)
	}
}

func TestPartitionOfAZoneExcusesOnlyItsWorkers(t *testing.T) {
	partition := newFault(history.FaultPartition, "a", "b")
	partition.Zone, partition.IncludesClients = "z1", true
	for zone, expectedCount := range map[string]int{"z1": 0, "z2": 1} {
		result := checkSteps(t, []step{newSessionStep(history.KindSessionJeopardy, 12000, 1)}, func(run *history.Run) {
			run.Faults, run.Files[0].Zone = []history.Fault{partition}, zone
		})
		require.Equal(t, expectedCount, result.ViolationCounts[SessionSurvival], zone)
	}
}
