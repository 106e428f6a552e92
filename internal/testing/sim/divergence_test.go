package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
)

// The backups notice the resignation only after a long silence, and the diverged replica has the longest log.
func TestDivergedPrimaryIsNotElectedAgain(t *testing.T) {
	chosen := newSettings(3)
	chosen.timing.SilenceTimeout = 2 * time.Second
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		diverged := hosts[0]
		diverged.divergeAtNextEntry()
		s.writeFile(hosts[1])
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), diverged)
		s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
		s.stopAtNextTransition("no longer primary")
		s.stopAtNextTransition("became primary")
		s.requireTrue(!diverged.isPrimary(), "another replica wins")
	})
}

// The snapshot replaces the diverged state before the replica gets a checksum for an index that it had applied incorrectly.
func TestSnapshotDiscardsTheChecksumsOfADivergedState(t *testing.T) {
	chosen := newSettings(3)
	chosen.flushInterval, chosen.logRetentionBytes = maintenanceInterval, 0
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		primary, diverged := hosts[0], hosts[1]
		releaseHeartbeats := s.holdMessages(isHeartbeat, primary, diverged)
		diverged.divergeAtNextEntry()
		s.writeFile(primary)
		s.runFor(time.Second)
		s.dropMessages(isAnyMessage, primary, diverged)
		s.runFor(time.Second)

		s.network.rules = nil
		s.stopAtNextTransition("repaired after a data loss")
		releaseHeartbeats()
		s.runFor(pollInterval)
	})
}

// Only the longest log can win a cold start, so its replica must pass it on before it resigns.
func TestDivergedWinnerOfAColdStartReplicatesItsLog(t *testing.T) {
	chosen := newSettings(3)
	chosen.writeLatency = 15 * time.Millisecond
	runScript(t, chosen, func(s *simulation, hosts []*host) {
		diverged := hosts[0]
		s.dropMessages(isHeartbeatReply, nil)
		s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.ChecksumReport != nil }, nil, diverged)
		diverged.divergeAtNextEntry()
		s.writeFile(hosts[1])
		s.runFor(100 * time.Millisecond)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), diverged)
		s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
		s.runFor(100 * time.Millisecond)
		for _, backup := range hosts[1:] {
			backup.disk.store.Flush()
			backup.cutPower()
			backup.start()
		}

		s.network.rules = nil
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), diverged)
		s.stopAtNextTransition("became primary")
		s.runFor(time.Second)
		s.requireTrue(diverged.isPrimary(), "the winner waits for its first commit")
		read := s.sendOnce(diverged, newGetRequest(filePaths[0]))
		s.network.rules = nil
		s.stopAtNextTransition("no longer primary")
		s.runFor(pollInterval)
		s.requireTrue(read.response == nil, "the diverged primary has served no read")
	})
}

// The transfer takes less time than the comparison that deposes the primary.
func TestDivergedPrimaryDoesNotSpreadItsStateBySnapshot(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(5), func(s *simulation, hosts []*host) {
		diverged, receiver := hosts[0], hosts[1]
		allowSnapshots := s.dropMessages(selectRaftTypes(raftpb.MsgSnap), nil, receiver)
		reconnect := s.dropMessages(isAnyMessage, nil, receiver)
		s.writeFilesFor(time.Second, diverged)
		reconnect()
		s.stopAtNextTransition("sending a snapshot")
		s.runFor(snapshotRetryDelay - 20*time.Millisecond)
		diverged.divergeAtNextEntry()
		s.writeFile(hosts[2])
		allowSnapshots()
		s.stopWhen("a snapshot is accepted", func() bool { return receiver.getEngine().stagedSnapshot != nil })
		s.stopWhen("the snapshot is installed", func() bool { return receiver.getEngine().stagedSnapshot == nil })
		s.requireTrue(receiver.disk.divergedIndex == 0, "the installed state has not diverged")
	})
}

func TestDivergedReplicaAnswersNothingFromItsState(t *testing.T) {
	for _, divergedIndex := range []int{0, 1} {
		runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
			diverged := hosts[divergedIndex]
			diverged.divergeAtNextEntry()
			write := s.sendOnce(diverged, s.newPutRequest(filePaths[0]))
			s.stopWhen("the replica diverges", func() bool { return diverged.disk.divergedIndex != 0 })
			read := s.sendOnce(diverged, newGetRequest(filePaths[0]))
			s.writeFile(hosts[2])
			s.stopAtNextTransition("set its data aside")
			s.requireTrue(write.response == nil && read.response == nil, "the diverged replica has not answered")
			s.requireSuccess(write)
		})
	}
}

// requireSnapshot makes receiver fall behind the log of primary, and blocks its snapshot until the result is called.
func (s *simulation) requireSnapshot(primary, receiver *host) (allowSnapshots func()) {
	allowSnapshots = s.dropMessages(selectRaftTypes(raftpb.MsgSnap), nil, receiver)
	reconnect := s.dropMessages(isAnyMessage, nil, receiver)
	s.writeFilesFor(time.Second, primary)
	reconnect()
	s.stopAtNextTransition("sending a snapshot")
	return allowSnapshots
}

func (h *host) hasCondition(name string) bool {
	return slices.ContainsFunc(h.getEngine().core.Status().Conditions, func(condition *wire.HealthCondition) bool { return condition.Name == name })
}

// The receiver's two peers disagree, and no third can decide. The dispute outlasts the correct peer's process.
func TestDisputedSnapshotIsNotInstalled(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		diverged, receiver, correct := hosts[0], hosts[1], hosts[2]
		allowSnapshots := s.requireSnapshot(diverged, receiver)
		diverged.divergeAtNextEntry()
		s.sendOnce(correct, s.newPutRequest(filePaths[0]))
		s.runFor(100 * time.Millisecond)
		allowSnapshots()
		s.runFor(3 * time.Second)
		s.requireTrue(diverged.hasCondition("state_disputed") && correct.hasCondition("state_disputed"), "both report the dispute")
		correct.kill()
		s.runFor(3 * time.Second)
		s.requireTrue(receiver.disk.divergedIndex == 0, "the receiver has no diverged state")
		s.hasOperator = true
	})
}

// The rollback leaves one copy of the disputed entry, so there is nothing for an operator to decide.
func TestDisputeEndsWhenThePeerHasLostTheEntry(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		correct, receiver, diverged := hosts[0], hosts[1], hosts[2]
		allowSnapshots := s.requireSnapshot(correct, receiver)
		image := diverged.disk.cloneDurable()
		diverged.divergeAtNextEntry()
		s.sendOnce(correct, s.newPutRequest(filePaths[0]))
		s.runFor(100 * time.Millisecond)
		s.requireTrue(correct.hasCondition("state_disputed"), "the correct replica reports the dispute")
		diverged.restartOnImage(image, false)
		allowSnapshots()
	})
}

func TestDamagedPrimaryRepairsNoReplicaFromItsState(t *testing.T) {
	runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
		s.omitsPeriodicScrubs = true // The refused snapshot must reveal the damage.
		damaged := hosts[0]
		allowSnapshots := s.requireSnapshot(damaged, hosts[1])
		s.requireTrue(damaged.damageFile(), "a file is damaged")
		allowSnapshots()
		s.stopAtNextTransition(stateDamagedSnapshot)
		s.stopAtNextTransition("set its data aside")
		s.requireTrue(hosts[2].isPrimary(), "the intact replica is the primary")
	})
}

// The damaged replica relays its requests to its successor, which can answer only what it has applied.
func TestDamagedPrimaryTransfersToABackupThatKeepsUp(t *testing.T) {
	for _, stalledIndex := range []int{1, 2} {
		runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
			damaged, successor := hosts[0], hosts[3-stalledIndex]
			resumeApplier := s.pause(&hosts[stalledIndex].applier)
			s.writeFilesFor(time.Second, damaged)
			s.requireTrue(damaged.damageFile(), "a file is damaged")
			damaged.getEngine().RequestScrub(0)
			s.stopAtNextTransition("became primary")
			s.requireTrue(successor.isPrimary(), "the backup that keeps up is the primary")
			s.requireService(damaged)
			resumeApplier()
		})
	}
}

// Nothing reveals the damage of the other replicas before the first one asks for its repair.
func TestDamagedMajorityIsRepairedOneByOneFromTheIntactReplica(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		s.writeFile(hosts[0])
		s.runFor(100 * time.Millisecond)
		for _, damaged := range hosts[:4] {
			s.requireTrue(damaged.damageFile(), "a file is damaged")
		}
		s.waitUntil("all replicas are repaired", func() bool {
			withoutData := slices.DeleteFunc(slices.Clone(hosts), func(h *host) bool { return h.disk.log.LastIndex() != 0 })
			s.requireTrue(len(withoutData) <= 1, "at most one replica lacks data")
			return s.isHealthy()
		})
	})
}

// The damaged key makes the next write diverge, while the third replica cannot tell which state is right.
func TestScrubDecidesADisputeThatDamageCaused(t *testing.T) {
	for _, damagedIndex := range []int{0, 2} {
		runScript(t, newSettingsWithoutRetention(3), func(s *simulation, hosts []*host) {
			allowSnapshots, damaged := s.requireSnapshot(hosts[0], hosts[1]), hosts[damagedIndex]
			const path = "/extra"
			batch := damaged.disk.store.NewBatch()
			batch.Set([]byte("f"+path), []byte{0, 0, 1, 0, 0})
			s.requireNoError(batch.Commit(damaged.getEngine().machine.Position().Index))
			damaged.hasLostData, damaged.disk.divergedIndex = true, s.log.getLastIndex()+1
			write := s.sendOnce(hosts[2-damagedIndex], s.newPutRequest(path))
			s.stopAtNextTransition("a peer has another state checksum")
			allowSnapshots()
			s.requireSuccess(write)
			s.waitUntilHealthy()
			s.requireTrue(s.result.Coverage[stateOperatorEndedDispute] == 0, "no operator was needed")
		})
	}
}

func TestUnusedPermissionToDiscardBlocksNoOtherRepair(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		s.writeFile(hosts[2])
		permitCount, repaired := 0, hosts[1].getEngine().machine
		s.dropMessages(func(message *peerwire.PeerMessage) bool {
			if message.Heartbeat.GetPermitsDiscard() {
				permitCount++
			}
			return false
		}, hosts[0], hosts[1])
		repaired.RecordDamage(kv.ErrCorrupt)
		s.stopWhen("the primary permits a discard", func() bool { return permitCount > 0 })
		s.requireNoError(repaired.Scrub(func() error { return nil }))
		s.requireTrue(hosts[2].damageFile(), "a file is damaged")
	})
}

func TestOnlyIntactVoterIsNotRemoved(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		s.startHealthyCell(newSettings(2))
		hosts := s.listHostsFromPrimary()
		s.writeFilesFor(time.Second, hosts[0])
		s.requireTrue(hosts[1].damageFile(), "a file is damaged")
		hosts[1].getEngine().RequestScrub(0)
		s.runFor(time.Second)
		removal := s.sendOnce(hosts[0], newAdministerRequest(wire.Administer_REMOVE_MEMBER, hosts[0].name, ""))
		s.waitForOutcome(removal)
		s.requireTrue(removal.response.GetError().GetCode() == wire.Code_FAILED_PRECONDITION, "the removal is refused")
	})
}

// The stopped voter keeps the damaged one from repairing itself.
func TestRemovedPrimaryTransfersToAnIntactVoter(t *testing.T) {
	runScript(t, newSettings(4), func(s *simulation, hosts []*host) {
		hosts[3].kill()
		s.writeFilesFor(time.Second, hosts[0])
		s.requireTrue(hosts[1].damageFile(), "a file is damaged")
		hosts[1].getEngine().RequestScrub(0)
		s.runFor(time.Second)
		term := hosts[0].getEngine().core.Term()
		s.sendOnce(hosts[0], newAdministerRequest(wire.Administer_REMOVE_MEMBER, hosts[0].name, ""))
		s.stopAtNextTransition("became primary")
		s.requireTrue(hosts[2].isPrimary() && hosts[2].getEngine().core.Term() == term+1, "the intact voter is the next primary")
	})
}

func TestNamedTransferToADamagedVoterIsRefused(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		s.startHealthyCell(newSettings(2))
		hosts := s.listHostsFromPrimary()
		s.writeFilesFor(time.Second, hosts[0])
		s.requireTrue(hosts[1].damageFile(), "a file is damaged")
		hosts[1].getEngine().RequestScrub(0)
		s.runFor(time.Second)
		term := hosts[0].getEngine().core.Term()
		transfer := s.sendOnce(hosts[0], newAdministerRequest(wire.Administer_TRANSFER_PRIMARY, hosts[1].name, ""))
		s.requireRefusal(transfer, "must have an intact state")
		s.requireTrue(hosts[0].getEngine().core.Term() == term, "no election has started")
	})
}
