package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func TestPrimaryThatWasPausedWithItsClockServesNoStaleRead(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount, " replicas"), func(t *testing.T) {
			runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
				zombie := hosts[0]
				readingBefore, resume := zombie.readClock(), zombie.pauseWithClock()
				s.network.addRule(newPartition(zombie))
				s.writeFile(hosts[1])
				resume()
				s.requireTrue(zombie.isPrimary() && zombie.readClock() == readingBefore, "the zombie's clock has not advanced")
				s.requireTrue(!s.servesReadAlone(zombie), "the zombie serves no read")
				s.runFor(consensus.MaxMasterLease)
			})
		})
	}
}

func TestMasterLeaseOfAPrimaryThatWasPausedWithItsClockServesNoStaleRead(t *testing.T) {
	result := runScenario(1, nil, func(s *simulation) {
		s.startCell(newLongLeaseSettings(3))
		s.waitUntilHealthy()
		s.runFor(consensus.MaxMasterLease)
		zombie := s.findPrimary()
		resume := zombie.pauseWithClock()
		s.network.addRule(newPartition(zombie))
		s.writeFile(s.hosts[(slices.Index(s.hosts, zombie)+1)%len(s.hosts)])
		resume()
		s.servesReadAlone(zombie)
	})
	knownissue.ExpectFailure(t, "known-19 (master lease)", result.Violation == nil)
	require.Contains(t, fmt.Sprint(result.Violation), "stale read")
}
