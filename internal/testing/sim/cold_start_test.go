package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// restartCases are the cells in which a majority returns with its data. needsConfirmation applies after a power loss.
var restartCases = []struct {
	replicaCount, intactCount, emptyCount int
	needsConfirmation                     bool
}{
	{1, 1, 0, false}, {2, 2, 0, false}, {3, 3, 0, false}, {3, 2, 0, true}, {3, 2, 1, true},
	{5, 5, 0, false}, {5, 4, 0, false}, {5, 4, 1, false}, {5, 3, 0, true}, {5, 3, 2, true},
}

// startSubset shuffles the stopped hosts, starts the first intactCount, and the next emptyCount on empty disks.
func (s *simulation) startSubset(hosts []*host, intactCount, emptyCount int) {
	s.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	startHosts(hosts[:intactCount]...)
	for _, h := range hosts[intactCount:][:emptyCount] {
		h.restartOnEmptyDisk()
	}
}

func killHosts(hosts ...*host) {
	for _, h := range hosts {
		h.kill()
	}
}

func (s *simulation) requireService(gateway *host) {
	s.requireSuccess(s.sendOnce(gateway, newGetRequest(filePaths[0])))
	s.writeFile(gateway)
}

// confirmDisks requires that the cell waits for a confirmation of each of hosts, and gives it.
func (s *simulation) confirmDisks(hosts ...*host) {
	s.runFor(5 * time.Second)
	for _, h := range hosts {
		s.requireTrue(strings.Contains(h.getEngine().core.Status().Problem, "lockcell confirm-disks"), "the status names the command")
		h.postToCore(func(core *replica.Core) {
			s.requireTrue(core.ConfirmDisk(&wire.ConfirmDisk{}) == nil, "the confirmation is accepted")
		})
	}
}

func TestAnyMajorityServesAfterProcessCrashes(t *testing.T) {
	for _, c := range restartCases {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runScript(t, newSettings(c.replicaCount), func(s *simulation, hosts []*host) {
				s.writeFile(hosts[0])
				killHosts(hosts...)
				s.startSubset(hosts, c.intactCount, c.emptyCount)
				s.requireService(hosts[0])
				s.requireTrue(s.result.Coverage[stateCountersRaised] == 0, "verified disks continue the counters")
			})
		})
	}
}

func TestAnyMajorityServesAfterAPowerLossOnceItsDisksAreTrusted(t *testing.T) {
	for _, c := range restartCases {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			runScript(t, newSettings(c.replicaCount), func(s *simulation, hosts []*host) {
				s.writeFile(hosts[0])
				cutPowerOfHosts(hosts...)
				s.startSubset(hosts, c.intactCount, c.emptyCount)
				if c.needsConfirmation {
					s.confirmDisks(hosts[:c.intactCount]...)
				}
				s.requireService(hosts[0])
				s.requireTrue(s.result.Coverage[stateCountersRaised] > 0, "the counters are raised")
			})
		})
	}
}

func TestDiskStaysUnverifiedUntilItHasCaughtUp(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		restartTwo := func() {
			killHosts(hosts...)
			startHosts(hosts[:2]...)
		}
		s.writeFile(hosts[0])
		cutPowerOfHosts(hosts...)
		for range 2 {
			restartTwo()
			s.runFor(5 * time.Second)
			s.requireTrue(s.findPrimary() == nil, "two unverified disks elect no primary")
		}
		hosts[2].start()
		s.waitUntilHealthy()
		restartTwo()
		s.requireService(hosts[0])
	})
}

// The winner's first append holds only the empty entry of its term. If that committed, its voters would be
// verified, and their next primary would not raise the counters.
func TestCountersAreRaisedAlthoughTheFirstPrimaryCrashes(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		cutPowerOfHosts(hosts...)
		deliverPayloads := s.dropMessages(func(message *peerwire.PeerMessage) bool {
			return slices.ContainsFunc(message.GetRaft().GetEntries(), func(entry *peerwire.RaftEntry) bool { return len(entry.Data) > 0 })
		}, nil)
		startHosts(hosts...)
		s.stopAtNextTransition("became primary")
		s.runFor(time.Second)
		first := s.findPrimary()
		first.cutPower()
		deliverPayloads()
		s.confirmDisks(slices.DeleteFunc(hosts, func(h *host) bool { return h == first })...)
		s.runFor(time.Second)
		s.requireTrue(s.result.Coverage[stateCountersRaised] > 0, "the counters are raised")
	})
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

// The candidate finishes its replay last, so it becomes an elector and campaigns in one round. An unverified voter
// ignores a request that precedes that status.
func TestLastElectorWinsAColdStartAtItsFirstAttempt(t *testing.T) {
	chosen := newSettings(3)
	chosen.keepsMessageOrder = true
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		candidate := hosts[0]
		s.writeFile(candidate)
		allowAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), candidate)
		s.sendOnce(candidate, s.newPutRequest("/uncommitted"))
		s.runFor(100 * time.Millisecond)
		cutPowerOfHosts(hosts...)
		allowAppends()
		resumeReplay := s.pause(&candidate.logWriter)
		startHosts(hosts...)
		s.runFor(time.Second)
		previousCount := s.result.Coverage["campaigning"]
		resumeReplay()
		s.stopWhen("the candidate wins", candidate.isPrimary)
		s.requireTrue(s.result.Coverage["campaigning"] == previousCount+1, "it has campaigned once")
	})
}

func TestUnanimousColdStartDoesNotWaitForALaggingVerifiedVoter(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		hosts[2].kill()
		s.writeFile(hosts[0])
		cutPowerOfHosts(hosts[:2]...)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, hosts[2])
		startHosts(hosts...)
		s.requireService(hosts[0])
	})
}
