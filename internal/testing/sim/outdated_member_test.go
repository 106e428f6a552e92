package sim

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newAddressedSettings(replicaCount int) settings {
	chosen := newSettings(replicaCount)
	chosen.routesByAddress = true
	return chosen
}

func TestVoterLearnsTheAddressesThatChangedInItsAbsence(t *testing.T) {
	runScript(t, newAddressedSettings(5), func(s *simulation, hosts []*host) {
		primary, absent := hosts[0], hosts[4]
		absent.kill()
		for _, moved := range hosts[2:4] {
			moved.kill()
			moved.peers[moved.name] = moved.name + ":7602"
			s.requireSuccess(s.sendOnce(primary, newAdministerRequest(wire.Administer_REPLACE_MEMBER, moved.name, moved.peers[moved.name])))
			moved.start()
			s.waitUntil("the moved replica is ready", moved.isReady)
		}
		killHosts(hosts[:2]...)
		absent.start()
		s.writeFile(hosts[2])
	})
}

func TestReplacedMachineDoesNotDisplaceItsReplacement(t *testing.T) {
	runScript(t, newAddressedSettings(3), func(s *simulation, hosts []*host) {
		primary, replacement := hosts[0], hosts[2]
		replacement.cutPower()
		oldMachine := &host{
			simulation: s, name: replacement.name, peers: maps.Clone(primary.peers), timing: s.timing, clock: s.bootClock(), disk: replacement.disk,
		}
		s.removalTargets = append(s.removalTargets, oldMachine)
		replacement.peers[replacement.name] = "new:7601"
		s.requireSuccess(s.sendOnce(primary, newAdministerRequest(wire.Administer_REPLACE_MEMBER, replacement.name, "new:7601")))
		// A status of the old machine follows each one of the replacement.
		var oldStatus []byte
		s.network.addRule(&linkRule{matches: func(from, to *host, message *peerwire.PeerMessage) bool {
			if to == primary && from == oldMachine && message.Status != nil {
				oldStatus = wire.AppendMessage(nil, message)
			} else if to == primary && from == replacement && message.Status != nil {
				s.network.deliver(oldMachine, primary, oldStatus)
			}
			return false
		}})
		oldMachine.start()
		s.runFor(time.Second)
		replacement.restartOnEmptyDisk()
		s.runFor(3 * time.Second)
		s.requireTrue(replacement.isReady(), "the replacement has joined")
		s.requireTrue(primary.hasCondition("duplicate_process"), "the primary reports the old machine")
		oldMachine.cutPower()
	})
}

func TestRemovedMemberGivesNoReplicaItsCell(t *testing.T) {
	requireScenario(t, func(s *simulation) {
		s.startCell(newSettings(3))
		s.waitUntilHealthy()
		members, removed := s.hosts[:2], s.hosts[2]
		s.requireSuccess(s.sendOnce(members[0], newAdministerRequest(wire.Administer_REMOVE_MEMBER, removed.name, "")))
		s.runFor(time.Second)
		cutPowerOfHosts(members...)
		s.runFor(time.Second)
		members[0].restartOnEmptyDisk()
		s.runFor(3 * time.Second)
		s.requireTrue(members[0].getEngine().core.CellID() == 0, "the empty replica belongs to no cell")
	})
}

// The backup has a longer log, and still reports the incarnation that the removed voter has discarded.
func TestRemovedVoterReportsNoClone(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		primary, removed, slow := hosts[0], hosts[1], hosts[2]
		for _, stop := range []func(){removed.cutPower, removed.kill} {
			stop()
			removed.start()
			s.runFor(2 * time.Second)
		}
		s.keepsMessageOrder = true
		core, resumeDisk := removed.getEngine().core, s.pause(&slow.logWriter)
		s.requireSuccess(s.sendOnce(primary, newAdministerRequest(wire.Administer_REMOVE_MEMBER, removed.name, "")))
		s.writeFile(primary)
		s.runFor(time.Second)
		s.requireNoError(core.StopReason())
		resumeDisk()
	})
}

// A member without a primary cannot know whether a restore has replaced its cell. The checkers allow only one cell.
func TestGatewayOnlyMemberWithoutAPrimaryGivesNoReplicaItsCell(t *testing.T) {
	for _, isListed := range []bool{false, true} {
		runGatewayOnlyScript(t, newSettings(3), func(s *simulation, voters []*host) {
			survivor, emptied := s.addGatewayOnlyMembers(1)[0], voters[1]
			if isListed {
				emptied.peers = survivor.peers
			}
			killHosts(voters...)
			s.runFor(time.Second)
			emptied.restartOnEmptyDisk()
			s.runFor(5 * time.Second)
			s.requireTrue(emptied.getEngine().core.CellID() == 0, "the empty replica belongs to no cell")
			voters[0].start()
			s.runFor(time.Second)
			s.requireTrue(emptied.getEngine().core.CellID() != 0, "the empty replica joins through a voter without a primary")
		})
	}
}

func TestEmptyReplicaWithStalePeersJoinsOnceTheCellHasAPrimary(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		emptied := hosts[1]
		emptied.peers = map[string]string{emptied.name: emptied.peers[emptied.name]}
		killHosts(hosts[:2]...)
		s.runFor(time.Second)
		emptied.restartOnEmptyDisk()
		s.runFor(time.Second)
		emptied.postToCore(func(core *replica.Core) { _ = core.Initialize(&peerwire.Genesis{}) })
		s.runFor(time.Second)
		core := emptied.getEngine().core
		s.requireTrue(core.CellID() == 0 && strings.Contains(core.Status().Problem, wire.ExistingCellText), "the empty replica forms no cell, and says why")
		hosts[0].start()
		s.waitUntil("the empty replica is ready", emptied.isReady)
	})
}

func TestMemberThatReachesOneEmptyVoterPreventsANewCell(t *testing.T) {
	t.Run("learner", func(t *testing.T) { requireSurvivorPreventsANewCell(t, true) })
	t.Run("subscriber", func(t *testing.T) { requireSurvivorPreventsANewCell(t, false) })
}

func requireSurvivorPreventsANewCell(t *testing.T, withholdsUpgrade bool) {
	t.Helper()
	requireScenario(t, func(s *simulation) {
		chosen := newSettings(3)
		chosen.withholdsUpgrade = withholdsUpgrade
		s.startHealthyCell(chosen)
		survivor, voters := s.addGatewayOnlyMembers(1)[0], s.hosts[:3]
		cutPowerOfHosts(voters...)
		s.runFor(time.Second)
		s.dropMessages(isAnyMessage, survivor, voters[:2]...)
		for _, h := range voters {
			h.restartOnEmptyDisk()
		}
		s.runFor(time.Second)
		failure := voters[0].getEngine().core.Initialize(&peerwire.Genesis{})
		s.requireTrue(failure.GetCode() == wire.Code_FAILED_PRECONDITION, "the first voter refuses to form a cell")
	})
}

// The checkers allow no lost entry, so the script only forges the status that the returning voter would send.
func TestLostMembershipIsNotAdopted(t *testing.T) {
	for _, arrivesBeforeTheElection := range []bool{false, true} {
		runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
			core, receiver := hosts[0].getEngine().core, hosts[1]
			lost := &peerwire.Membership{Version: 5, LogTerm: core.Term(), LogIndex: core.CommitIndex() + 100}
			for _, member := range core.Membership().Members {
				if member.Name != receiver.name {
					lost.Members = append(lost.Members, member)
				}
			}
			sendStatus := func() {
				s.network.send(hosts[2], receiver, &peerwire.PeerMessage{CellId: core.CellID(), FromId: hosts[2].disk.getRaftID(), Status: &peerwire.PeerStatus{
					Nonce: 1, PeerAddress: receiver.peers[hosts[2].name], Phase: peerwire.Phase_PHASE_RECOVERING, MembershipVersion: lost.Version, Membership: lost,
				}})
				s.runFor(pollInterval)
			}
			if arrivesBeforeTheElection {
				sendStatus()
			}
			hosts[0].resign()
			s.runFor(3 * time.Second)
			if !arrivesBeforeTheElection {
				sendStatus()
			}
			s.requireTrue(receiver.isReady() && receiver.getEngine().core.Membership().Version == 1, "the replica keeps the cell's membership")
		})
	}
}
