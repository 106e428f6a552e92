package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/core/consensus"
	"github.com/rookline/lockcell/internal/core/replica"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// restrictCandidates drops the pre-vote requests of all other replicas.
func (s *simulation) restrictCandidates(candidates ...*host) (stop func()) {
	return s.network.addRule(&linkRule{matches: func(from, _ *host, message *peerwire.PeerMessage) bool {
		return hasRaftType(message, raftpb.MsgPreVote) && !slices.Contains(candidates, from)
	}})
}

func (h *host) resign() { h.postToCore(func(core *replica.Core) { core.Resign("test") }) }

func TestCandidateWaitsUntilItsOwnVoteIsDurable(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		candidate := hosts[1]
		s.restrictCandidates(candidate)
		hosts[0].resign()
		s.holdNextMessage(selectRaftTypes(raftpb.MsgVote), candidate)()
		resumeDisk := s.pause(&candidate.logWriter)
		s.runFor(500 * time.Millisecond)

		for _, voter := range hosts[2:] {
			s.requireTrue(voter.disk.log.HardState().GetVote() == candidate.disk.getRaftID(), "three others have voted for the candidate")
		}
		s.requireTrue(!candidate.isPrimary(), "the candidate has not won")
		cutPowerOfHosts(hosts...)
		resumeDisk()
	})
}

func newLongLeaseSettings(replicaCount int) settings {
	chosen := newSettings(replicaCount)
	chosen.timing.MasterLease = consensus.MaxMasterLease
	return chosen
}

// servesReadAlone requires a cell in which no majority can confirm a read.
func (s *simulation) servesReadAlone(primary *host) bool {
	read := s.sendOnce(primary, newGetRequest(filePaths[0]))
	s.runFor(10 * time.Millisecond)
	return read.outcome != clientcore.Pending
}

func TestMasterLeaseEndsWithItsConfiguration(t *testing.T) {
	runScript(t, newLongLeaseSettings(5), func(s *simulation, hosts []*host) {
		primary := hosts[0]
		resumeRounds := s.dropMessages(isConfirmation, nil)
		s.requireTrue(s.servesReadAlone(primary), "the primary holds a lease")
		resumeRounds()

		releaseAppends := s.holdMessages(selectRaftTypes(raftpb.MsgApp), primary)
		change := s.sendOnce(primary, newAdministerRequest(wire.Administer_REPLACE_MEMBER, hosts[1].name, "other:7601"))
		s.stopWhen("the change is proposed", func() bool { return primary.getEngine().core.CountUncommitted() > 0 })
		s.dropMessages(isConfirmation, nil)
		s.requireTrue(!s.servesReadAlone(primary), "the primary holds no lease while the change is proposed")

		releaseAppends()
		s.requireSuccess(change)
		s.requireTrue(!s.servesReadAlone(primary), "a round of the previous configuration grants no lease")
	})
}

func TestDelayedTransferFindsNoMasterLease(t *testing.T) {
	runScript(t, newLongLeaseSettings(3), func(s *simulation, hosts []*host) {
		primary, successor := hosts[0], hosts[1]
		// The operation ends after two steps, so that the transfer is not repeated after its timeout.
		transfer := &consensus.Administration{Request: &wire.Administer{Action: wire.Administer_TRANSFER_PRIMARY, Name: successor.name}}
		for _, delay := range []time.Duration{0, 50 * time.Millisecond} {
			s.schedule(nil, delay, func() { primary.postToCore(func(core *replica.Core) { core.Node.Administer(transfer) }) })
		}
		releaseTransfer := s.holdNextMessage(selectRaftTypes(raftpb.MsgTimeoutNow), primary)
		s.runFor(time.Second)
		s.writeFile(primary)
		s.runFor(pollInterval)

		s.network.addRule(newPartition(primary))
		releaseTransfer()
		s.stopAtNextTransition("read sent to a deposed primary")
		s.runFor(consensus.MaxMasterLease)
	})
}

func TestFalseCrashHintWaitsForTheMasterLease(t *testing.T) {
	runScript(t, newLongLeaseSettings(3), func(s *simulation, hosts []*host) {
		s.network.addRule(newPartition(hosts[0]))
		for _, backup := range hosts[1:] {
			backup.reportPeerDown(hosts[0])
		}
		s.stopAtNextTransition("read sent to a deposed primary")
		s.runFor(consensus.MaxMasterLease)
	})
}

func TestPrimaryThatCommitsItsOwnRemovalServesNoRead(t *testing.T) {
	runScript(t, newLongLeaseSettings(3), func(s *simulation, hosts []*host) {
		first, removed := hosts[0], hosts[1]
		s.restrictCandidates(removed)
		s.sendOnce(first, newAdministerRequest(wire.Administer_REMOVE_MEMBER, removed.name, ""))
		s.dropMessages(selectRaftTypes(raftpb.MsgAppResp), nil, first)
		s.runFor(50 * time.Millisecond)
		first.cutPower() // After a crash hint the other backup would need no pre-vote.
		first.start()
		s.stopWhen("the removed replica wins", removed.isPrimary)
		s.network.rules = nil

		s.waitUntil("the others elect a primary", func() bool { return first.isPrimary() || hosts[2].isPrimary() })
		s.network.addRule(newPartition(removed))
		s.writeFile(first)
		s.requireTrue(len(s.listMembers()) == 2 && !s.servesReadAlone(removed), "the removed replica serves no read")
	})
}

// The restarted backup catches up through appends alone, so no heartbeat renews its forgotten promise.
func TestRestartedBackupWaitsForTheMasterLease(t *testing.T) {
	runScript(t, newLongLeaseSettings(3), func(s *simulation, hosts []*host) {
		primary, restarted := hosts[0], hosts[1]
		s.dropMessages(isHeartbeat, primary, hosts[2])
		s.runFor(time.Second)
		s.dropMessages(isHeartbeat, primary)
		s.runFor(time.Millisecond)
		restarted.cutPower()
		restarted.start()
		s.stopAtNextTransition("admitted, cold_start=false")
		s.sendOnce(primary, s.newPutRequest(filePaths[0]))
		s.stopAtNextTransition("caught up")
		s.network.addRule(newPartition(primary))
		s.stopAtNextTransition("read sent to a deposed primary")
		s.runFor(consensus.MaxMasterLease)
	})
}

func TestRestartedPrimaryIsNotReadyBeforeItHasAppliedItsAdmission(t *testing.T) {
	options := newSettings(3)
	options.cachesWholeLog = true // After a read from the disk, the library can wait for the applier before it delivers more.
	runScript(t, options, func(s *simulation, hosts []*host) {
		first, restarted := hosts[0], hosts[1]
		restarted.cutPower()
		s.writeFile(first)
		restarted.start()
		resumeApplier := s.pause(&restarted.applier)
		s.waitUntil("the log has caught up", func() bool { return restarted.getEngine() != nil && restarted.getEngine().core.IsCaughtUp() })
		allowCandidates := s.restrictCandidates(restarted)
		first.resign()
		core := restarted.getEngine().core
		s.stopWhen("the restarted replica commits", func() bool { return core.Status().Role == wire.RolePrimary })

		s.requireTrue(!core.Status().Ready, "the primary is not ready with the state from before its restart")
		resumeApplier()
		allowCandidates()
		s.waitUntil("the primary is ready", func() bool { return core.Status().Ready })
	})
}
