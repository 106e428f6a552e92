package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestAnyMajorityServesAfterAPowerLoss(t *testing.T) {
	for _, c := range []struct{ replicaCount, intactCount, emptyCount int }{
		{1, 1, 0}, {2, 2, 0}, {3, 3, 0}, {3, 2, 0}, {3, 2, 1}, {5, 5, 0}, {5, 4, 0}, {5, 4, 1}, {5, 3, 0}, {5, 3, 2},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runScript(t, newSettings(c.replicaCount), func(s *simulation, hosts []*host) {
				s.writeFile(hosts[0])
				cutPowerOfHosts(hosts...)
				s.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
				startHosts(hosts[:c.intactCount]...)
				for _, h := range hosts[c.intactCount:][:c.emptyCount] {
					h.restartOnEmptyDisk()
				}
				s.requireSuccess(s.sendOnce(hosts[0], newGetRequest(filePaths[0])))
				s.writeFile(hosts[0])
			})
		})
	}
}

func TestInitializationSurvivesAPowerLossAtEachWrite(t *testing.T) {
	// A founder writes the genesis, the log's start, its vote and the first entry; each of the last two is also synced.
	const writeCount = 6
	for hostIndex := range 3 {
		for writeNumber := 1; writeNumber <= writeCount; writeNumber++ {
			t.Run(fmt.Sprintf("host %d write %d", hostIndex, writeNumber), func(t *testing.T) {
				requireScenario(t, func(s *simulation) {
					s.startCell(newSettings(3))
					failing := s.hosts[hostIndex]
					failing.disk.writesUntilFailure = writeNumber
					s.stopAtNextTransition("a write failed")
					cutPowerOfHosts(s.hosts...)
					startHosts(s.hosts...)
					s.checkRecovery()
				})
			})
		}
	}
}

func TestSnapshotInstallationSurvivesAPowerLossAtEachWrite(t *testing.T) {
	// The writes are: the term, its sync, the state, the log reset and the commit index.
	const writeCount = 5
	chosen := newSettings(3)
	chosen.flushInterval, chosen.logRetentionBytes = maintenanceInterval, 0
	for writeNumber := 1; writeNumber <= writeCount; writeNumber++ {
		t.Run(fmt.Sprint("write ", writeNumber), func(t *testing.T) {
			runScript(t, chosen, func(s *simulation, hosts []*host) {
				lagging := hosts[1]
				heal := s.network.addRule(newPartition(lagging))
				s.writeFile(hosts[0])
				s.runFor(time.Second)
				heal()
				s.stopAtNextTransition("installing a snapshot")
				lagging.disk.writesUntilFailure = writeNumber
				s.stopAtNextTransition("a write failed")
				lagging.cutPower()
			})
		})
	}
}
