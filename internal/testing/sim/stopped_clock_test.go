package sim

import (
	"fmt"
	"testing"

	"github.com/rookline/lockcell/internal/core/consensus"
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
