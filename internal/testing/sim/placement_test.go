package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

const (
	stateBecamePrimary = "became primary"
	// adaptationTime is that in which a slow member must have stopped delaying the cell.
	adaptationTime = 5 * time.Second
)

// repeatUntilStopped calls run once in each interval, until the result is called.
func (s *simulation) repeatUntilStopped(interval time.Duration, run func()) (stop func()) {
	tasks := &taskGroup{}
	var repeat func()
	repeat = func() {
		run()
		s.schedule(tasks, interval, repeat)
	}
	repeat()
	return func() { tasks.hasEnded = true }
}

// startWrites sends 50 writes a second to gateway while that runs.
func (s *simulation) startWrites(gateway *host) (stop func()) {
	return s.repeatUntilStopped(20*time.Millisecond, func() {
		if gateway.process != nil {
			s.sendOnce(gateway, s.newPutRequest(filePaths[0]))
		}
	})
}

// slownessByName holds faults that leave a host running. Each lasts across its restarts.
var slownessByName = map[string]func(s *simulation, h *host) (repair func()){
	"half of the CPU": func(s *simulation, h *host) func() {
		return s.repeatUntilStopped(100*time.Millisecond, func() {
			if h.process != nil {
				s.schedule(nil, 50*time.Millisecond, s.pause(&h.process.tasks))
			}
		})
	},
	// The probes do not notice steal in short slices.
	"steal": func(_ *simulation, h *host) func() {
		h.cpuSlowdown = 2
		return func() { h.cpuSlowdown = 1 }
	},
	"slow disk": func(_ *simulation, h *host) func() {
		h.extraWriteLatency = 50 * time.Millisecond
		return func() { h.extraWriteLatency = 0 }
	},
	"slow link": func(_ *simulation, h *host) func() {
		h.link.extraDelay = 20 * time.Millisecond
		return func() { h.link.extraDelay = 0 }
	},
	// TCP turns a loss into a delay of all later messages.
	"lossy link": func(s *simulation, h *host) func() {
		return s.repeatUntilStopped(5*time.Millisecond, func() {
			if s.drawBool(0.1) {
				rule := newPartition(h)
				rule.holdsMessages = true
				s.schedule(nil, 50*time.Millisecond, s.network.addRule(rule))
			}
		})
	},
}

func runWithEachSlowness(t *testing.T, script func(s *simulation, hosts []*host, slowDown func(*host))) {
	t.Helper()
	for name, begin := range slownessByName {
		t.Run(name, func(t *testing.T) {
			runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
				repairs := []func(){s.startWrites(hosts[4])}
				script(s, hosts, func(h *host) { repairs = append(repairs, begin(s, h)) })
				callAll(repairs)
			})
		})
	}
}

func (s *simulation) requirePrimaryChanges(expectedCount int, during func()) {
	previousCount := s.result.Coverage[stateBecamePrimary]
	during()
	actualCount := s.result.Coverage[stateBecamePrimary] - previousCount
	s.requireTrue(actualCount == expectedCount,
		fmt.Sprintf("the primary changes %d times, not %d", expectedCount, actualCount))
}

func TestSlowPrimaryTransfersItsRoleOnce(t *testing.T) {
	runWithEachSlowness(t, func(s *simulation, hosts []*host, slowDown func(*host)) {
		slowDown(hosts[0])
		s.requirePrimaryChanges(1, func() {
			s.runFor(adaptationTime)
			s.requireTrue(!hosts[0].isPrimary(), "the slow voter has lost the role")
			s.runFor(adaptationTime)
		})
	})
}

func TestModerateStealAloneCausesNoTransfer(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		defer s.startWrites(hosts[4])()
		hosts[0].cpuSlowdown = 1.8
		s.requirePrimaryChanges(0, func() { s.runFor(2 * adaptationTime) })
	})
}

func TestPacketLossMovesThePrimaryOnlyToAVoterWithout(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		defer s.startWrites(hosts[4])()
		hosts[0].deliveryRatio, hosts[1].deliveryRatio, hosts[2].deliveryRatio = 0.95, 0.96, 0
		s.requirePrimaryChanges(0, func() { s.runFor(adaptationTime) })
		hosts[3].deliveryRatio = 1
		s.requirePrimaryChanges(1, func() { s.runFor(adaptationTime) })
		s.requireTrue(hosts[3].isPrimary(), "the voter without loss is the primary")
	})
}

func TestPrimaryStaysIfAllVotersAreSlow(t *testing.T) {
	runWithEachSlowness(t, func(s *simulation, hosts []*host, slowDown func(*host)) {
		for _, h := range hosts {
			slowDown(h)
			s.runFor(17 * time.Millisecond)
		}
		s.runFor(2 * adaptationTime)
		s.requireNever("transferring the primary role, cause=another voter is much faster")
	})
}

// The jitter makes the estimate of E, in the second region, over twice that of the voters beside the clients.
func TestJitterInTheSecondRegionElectsNoVoterWithClients(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		local, killed, successor := s.startRegions(), s.hosts[1], s.hosts[4]
		stopJitter := s.repeatUntilStopped(10*time.Millisecond, func() {
			s.schedule(nil, 7*time.Millisecond, s.pause(&successor.process.tasks))
		})
		s.requireSuccess(s.sendOnce(local[0], newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, killed.name, "")))
		s.runFor(killInterval)
		stopJitter()
		s.runFor(20 * time.Millisecond)
		s.requireTrue(killed.isPrimary(), "the primary is in the second region")
		killed.kill()
		s.stopAtNextTransition(stateBecamePrimary)
		s.requireTrue(successor.isPrimary(), "the voter without clients has won")
	})
}

// The slow voter would otherwise win by its lack of clients. The idle log lets every voter win.
func TestSlowVoterLosesTheElection(t *testing.T) {
	for name, begin := range slownessByName {
		t.Run(name, func(t *testing.T) {
			runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
				slow := hosts[1]
				for _, h := range hosts[2:] {
					h.extraConnectionCount = 100
				}
				repair, stopWrites := begin(s, slow), s.startWrites(hosts[4])
				s.runFor(2 * time.Second)
				stopWrites()
				repair()
				s.waitUntil("the slow voter has the whole log", func() bool {
					return slow.disk.log.LastIndex() == hosts[0].disk.log.LastIndex()
				})
				hosts[0].kill()
				s.stopAtNextTransition(stateBecamePrimary)
				s.requireTrue(!slow.isPrimary(), "a fast voter has won")
			})
		})
	}
}

func TestSlowBackupWithClientsCausesNoTransfer(t *testing.T) {
	runWithEachSlowness(t, func(s *simulation, hosts []*host, slowDown func(*host)) {
		hosts[1].extraConnectionCount, hosts[2].extraConnectionCount = 100, 100
		slowDown(hosts[1])
		s.requirePrimaryChanges(0, func() { s.runFor(3 * adaptationTime) })
	})
}

// The role itself is slow here, so no transfer helps.
func TestTransfersBackOffIfEveryPrimaryIsSlow(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		defer s.startWrites(hosts[4])()
		stop := s.repeatUntilStopped(100*time.Millisecond, func() {
			for _, h := range hosts {
				h.link.extraDelay = 0
				if h.isPrimary() {
					h.link.extraDelay = 20 * time.Millisecond
				}
			}
		})
		s.requirePrimaryChanges(1, func() { s.runFor(30 * time.Second) })
		s.requirePrimaryChanges(1, func() { s.runFor(30 * time.Second) })
		stop()
	})
}

// startRegions places A and D with all clients in one zone, B and E 20 ms from it, and C 70 ms from all.
func (s *simulation) startRegions() (local []*host) {
	chosen := newSettings(5)
	chosen.zoneCount, chosen.zoneLatency, chosen.keepsMessageOrder = 3, 10*time.Millisecond, true
	s.startHealthyCell(chosen)
	s.hosts[2].link.extraDelay = 25 * time.Millisecond
	local = []*host{s.hosts[0], s.hosts[3]}
	for _, h := range local {
		h.extraConnectionCount = 1000
	}
	s.startWrites(local[0])
	s.runFor(2 * adaptationTime)
	return local
}

func TestPrimaryReturnsToTheClientsAfterARollingRestart(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		local := s.startRegions()
		s.requireTrue(slices.Contains(local, s.findPrimary()), "the primary has moved to the clients")
		for _, index := range s.random.Perm(len(s.hosts)) {
			h, hasExited := s.hosts[index], false
			h.retire(func() { hasExited = true })
			s.stopWhen("the voter exits", func() bool { return hasExited })
			h.start()
			s.waitUntilHealthy()
		}
		s.requireSuccess(s.sendOnce(local[0], newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, "B", "")))
		s.requirePrimaryChanges(1, func() { s.runFor(2 * adaptationTime) })
		s.requireTrue(slices.Contains(local, s.findPrimary()), "the primary has returned to the clients")
	})
}

// The distant voter has the fewest clients.
func TestRepeatedKillsAcrossRegionsCauseNoTransferAndElectNoDistantVoter(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		local, distant := s.startRegions(), s.hosts[2]
		s.hosts[1].extraConnectionCount, s.hosts[4].extraConnectionCount = 10, 10
		for range 4 {
			s.requirePrimaryChanges(1, func() {
				primary := s.findPrimary()
				primary.kill()
				s.schedule(nil, time.Second, primary.start)
				s.runFor(killInterval)
			})
			s.requireTrue(!distant.isPrimary(), "the distant voter has lost")
		}
		s.runFor(2 * adaptationTime)
		s.requireTrue(slices.Contains(local, s.findPrimary()), "the primary has returned to the clients")
	})
}

func TestPriorityOverridesTheSpeedOfAHealthyVoter(t *testing.T) {
	chosen := newSettings(3)
	chosen.firstHostPriority = 1
	runScript(t, chosen, func(s *simulation, _ []*host) {
		preferred := s.hosts[0]
		preferred.link.extraDelay = 20 * time.Millisecond
		preferred.kill()
		s.writeFile(s.hosts[1])
		preferred.start()
		stopWrites := s.startWrites(s.hosts[1])
		s.runFor(2 * adaptationTime)
		s.requireTrue(preferred.isPrimary(), "the voter with the priority has taken the role")

		s.requirePrimaryChanges(0, func() { s.runFor(adaptationTime) })
		preferred.extraWriteLatency = time.Second
		s.requirePrimaryChanges(1, func() { s.runFor(4 * adaptationTime) })
		stopWrites()
		preferred.extraWriteLatency = 0
	})
}

func TestReadsAvoidASlowConfirmer(t *testing.T) {
	for slowIndex := 2; slowIndex < 5; slowIndex++ {
		runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
			gateway, slow, requestCount := hosts[1], hosts[slowIndex], 0
			slow.link.extraDelay = 20 * time.Millisecond
			s.writeFilesFor(2*time.Second, gateway)
			s.network.observe = func(_, to *host, message *peerwire.PeerMessage, _ int) {
				if to == slow && message.ReadIndexRequest != nil {
					requestCount++
				}
			}
			s.measureReadLatency(gateway)
			s.requireTrue(requestCount == 0, "the slow voter gets no request")
		})
	}
}

// Two voters need a snapshot, which only the one intact voter can send. It has the most clients.
func TestIntactVoterFollowsADamagedAndADivergedPrimary(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		damaged, diverged, intact := hosts[0], hosts[1], hosts[2]
		diverged.extraConnectionCount, intact.extraConnectionCount = 100, 200
		reconnect := s.dropMessages(isAnyMessage, nil, hosts[3:]...)
		s.writeFilesFor(time.Second, damaged)
		s.dropMessages(selectRaftTypes(raftpb.MsgSnap), damaged)
		reconnect()
		diverged.divergeAtNextEntry()
		s.writeFile(damaged)
		s.requireTrue(damaged.damageFile(), "a file is damaged")
		damaged.hasLostData = true
		damaged.getEngine().machine.RecordDamage(kv.ErrCorrupt)
		s.waitUntil("the intact voter is the primary", intact.isPrimary)
	})
}

// The correct primary needs the lagging voters to outvote the two diverged ones.
func TestNewPrimaryReplicatesBeforeItResignsOverDisputes(t *testing.T) {
	chosen := newSettings(5)
	chosen.linkLatency = 2 * time.Millisecond
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		hosts[3].link.extraDelay, hosts[4].link.extraDelay = 10*time.Millisecond, 10*time.Millisecond
		resumeAppends := s.dropMessages(selectRaftTypes(raftpb.MsgApp), nil, hosts[3:]...)
		s.writeFile(hosts[0])
		for _, diverged := range hosts[1:3] {
			diverged.divergeAtNextEntry()
			s.sendOnce(hosts[0], s.newPutRequest(filePaths[0]))
			s.runFor(20 * time.Millisecond)
		}
		s.stopAtNextTransition("stepping down, cause=other voters have another state checksum")
		resumeAppends()
		s.writeFile(hosts[3])
	})
}

// The diverged primary has no snapshot that a voter would install, and must learn that the log suffices.
func TestVoterWithTheLastTruncatedEntryNeedsNoSnapshot(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		backup, primary := hosts[1], hosts[2]
		s.dropMessages(selectRaftTypes(raftpb.MsgSnap), primary)
		reconnect := s.dropMessages(isAnyMessage, backup)
		hosts[0].resign()
		s.waitUntil("the next primary has truncated its whole log", func() bool {
			return primary.isPrimary() && primary.disk.log.FirstIndex() > primary.disk.log.LastIndex()
		})
		reconnect()
		s.runFor(time.Second)
		s.writeFile(primary)
		s.waitUntil("the backup has the whole log", func() bool {
			return backup.disk.log.LastIndex() == primary.disk.log.LastIndex()
		})
	})
}

// A machine can seem fast while it has little work.
func TestVoterThatWasASlowPrimaryLosesTheNextElection(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		for _, h := range hosts[1:] {
			h.extraConnectionCount = 100
		}
		stopWrites, repair := s.startWrites(hosts[4]), slownessByName["half of the CPU"](s, hosts[0])
		s.stopAtNextTransition(stateBecamePrimary)
		repair()
		s.runFor(killInterval)
		stopWrites()
		s.runFor(100 * time.Millisecond)
		s.findPrimary().kill()
		s.stopAtNextTransition(stateBecamePrimary)
		s.requireTrue(!hosts[0].isPrimary(), "another voter has won")
	})
}

// The schedule of seed 11010118 of TestTreeSeeds on 96537fa5, in which the primary had diverged too.
func TestVoterWhoseSnapshotWasNotAcknowledgedNeedsNoSecond(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		primary, backup := hosts[1], hosts[2]
		allowSnapshots := s.requireSnapshot(hosts[0], backup)
		s.logRetentionBytes = 1 << 20 // The last truncated entry remains one of the first term.
		hosts[0].resign()
		s.waitUntil("the role has moved", primary.isPrimary)
		allowSnapshots()
		s.stopWhen("the transfer begins", func() bool { return backup.getEngine().isReceivingSnapshot })
		s.dropMessages(selectRaftTypes(raftpb.MsgSnap), primary)
		allowAcknowledgements := s.dropMessages(selectRaftTypes(raftpb.MsgAppResp), backup)
		s.runFor(2 * time.Second)
		s.requireSnapshotCount(1)
		allowAcknowledgements()
		s.writeFile(primary)
		s.waitUntil("the backup has the whole log", func() bool {
			return backup.disk.log.LastIndex() == primary.disk.log.LastIndex()
		})
	})
}
