package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/clientcore"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

// startClone boots an undetectable copy of the disk of original. peers send to it instead of to original.
func (s *simulation) startClone(original *host, peers ...*host) *host {
	clone := &host{
		simulation: s, name: original.name, peers: original.peers, timing: s.timing, clock: s.bootClock(),
		disk: original.disk.cloneDurable(), hasLostData: true,
	}
	s.removalTargets = append(s.removalTargets, original, clone) // Like a removed member, either may set its data aside.
	s.routeToClone(clone, peers...)
	clone.start()
	original.lostDisks = append(original.lostDisks, clone.disk)
	return clone
}

func (s *simulation) routeToClone(clone *host, peers ...*host) {
	for _, h := range s.hosts {
		if h.cloneByName = nil; slices.Contains(peers, h) {
			h.cloneByName = map[string]*host{clone.name: clone}
		}
	}
}

// requireOneServingSide separates clone and cloneSide from the others, of which originalSide is one. The checkers fail
// the run on a second primary of a term, a lost entry or a stale read.
func (s *simulation) requireOneServingSide(clone *host, cloneSide []*host, originalSide *host, resumeOriginal func()) {
	s.routeToClone(clone, cloneSide...)
	s.network.addRule(newPartition(append([]*host{clone}, cloneSide...)...))
	resumeOriginal()
	s.runFor(400 * time.Millisecond) // A primary without a majority has not stepped down yet.
	for range 2 {
		var operations []*operation
		for _, gateway := range []*host{cloneSide[0], originalSide} {
			s.sendOnce(gateway, newGetRequest(filePaths[0]))
			operations = append(operations, s.sendOnce(gateway, s.newPutRequest(filePaths[0])))
			s.runFor(5 * pollInterval)
		}
		s.runFor(5 * time.Second)
		s.requireTrue(operations[0].outcome != clientcore.Succeeded || operations[1].outcome != clientcore.Succeeded, "at most one side serves")
	}
	clone.cutPower()
	s.routeToClone(clone)
}

func TestAdmittedCloneSupersedesTheOriginal(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, originalKeepsPrimary := range []bool{false, true} {
			for _, restartsOriginal := range []bool{false, true} {
				t.Run(fmt.Sprintf("replicas=%d,originalKeepsPrimary=%t,restartsOriginal=%t", replicaCount, originalKeepsPrimary, restartsOriginal), func(t *testing.T) {
					runCloneScript(t, replicaCount, originalKeepsPrimary, restartsOriginal)
				})
			}
		}
	}
}

func runCloneScript(t *testing.T, replicaCount int, originalKeepsPrimary, restartsOriginal bool) {
	t.Helper()
	runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
		original, others := hosts[replicaCount-1], hosts[:replicaCount-1]
		resume := s.pause(&original.process.tasks)
		if restartsOriginal {
			original.kill()
			resume = original.start
		}
		clone := s.startClone(original, others...)
		s.waitUntil("the clone is ready", clone.isReady)
		if originalKeepsPrimary {
			slices.Reverse(others)
		}
		s.requireOneServingSide(clone, others[:replicaCount/2], others[replicaCount/2], resume)
	})
}

// The original never learns of the clone, so only the candidate or primary can discount its answers.
func TestUninformedOriginalCompletesNoQuorum(t *testing.T) {
	for _, originalKeepsPrimary := range []bool{false, true} {
		runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
			original, others := hosts[2], hosts[:2]
			resume := s.pause(&original.process.tasks)
			clone := s.startClone(original, others...)
			s.waitUntil("the clone is ready", clone.isReady)
			if originalKeepsPrimary {
				slices.Reverse(others)
			}
			s.dropMessages(concealSupersession, nil, original)
			s.requireOneServingSide(clone, others[:1], others[1], resume)
			s.requireTrue(!others[1].isPrimary(), "the side of the original has no primary")
		})
	}
}

// concealSupersession selects appends, and removes from the other messages what a superseded process would learn from them.
func concealSupersession(message *wire.PeerMessage) bool {
	if message.Status != nil {
		message.Status.ReceiverIncarnation = nil
	}
	if message.Heartbeat != nil {
		message.Heartbeat.MatchIndex, message.Heartbeat.MatchTerm = 0, 0
	}
	return hasRaftType(message, raftpb.MsgApp)
}

// No primary admits the clone: it votes in a cold start.
func TestCloneInAColdStartSupersedesTheOriginal(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) { s.runColdStartWithClone(hosts, false) })
}

// Waiting for that voter would make an ordinary cold start last for its whole catch-up.
func TestCloneInAColdStartSupersedesTheOriginalOnALaggingVoter(t *testing.T) {
	result := runScenario(1, nil, func(s *simulation) {
		s.startHealthyCell(newSettings(3))
		s.runFor(time.Second)
		primaryIndex := slices.Index(s.hosts, s.findPrimary())
		s.runColdStartWithClone(slices.Concat(s.hosts[primaryIndex:], s.hosts[:primaryIndex]), true)
	})
	knownissue.ExpectFailure(t, "reports-1", result.Violation == nil)
	require.Contains(t, fmt.Sprint(result.Violation), "committed entry lost")
}

func (s *simulation) runColdStartWithClone(hosts []*host, verifiedVoterMissesEntries bool) {
	rebooted, verified, original := hosts[0], hosts[1], hosts[2]
	resume := s.pause(&original.process.tasks)
	rebooted.cutPower()
	allowCandidates := s.restrictCandidates(rebooted)
	if verifiedVoterMissesEntries {
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), rebooted, verified)
	}
	clone := s.startClone(original, rebooted, verified)
	rebooted.start()
	s.stopWhen("the rebooted voter wins", rebooted.isPrimary)
	s.runFor(time.Second)
	allowCandidates()
	s.requireOneServingSide(clone, hosts[:1], verified, resume)
}

// The data directory runs on another machine, and is then reverted on the machine that still has its earlier record.
func TestRecordOfASupersededStartCompletesNoMajority(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		holder, other, original := hosts[0], hosts[1], hosts[2]
		original.kill()
		moved := s.startClone(original, holder, other)
		s.waitUntil("the moved replica is ready", moved.isReady)
		other.kill()
		s.writeFile(holder)
		killHosts(holder, moved)
		s.routeToClone(moved)
		startHosts(original, other)
		s.runFor(10 * time.Second)
		s.requireTrue(s.findPrimary() == nil && original.disk.isOutdated, "no replica wins without the write")
	})
}

func TestCloneThatCannotBeAdmittedLeavesTheMajorityIntact(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		primary, original := hosts[0], hosts[1]
		hosts[2].cutPower()
		s.runFor(10 * time.Second)
		resume := s.pause(&original.process.tasks)
		clone := s.startClone(original, primary)
		s.runFor(3 * time.Second)
		clone.cutPower()
		s.routeToClone(clone)
		resume()
		s.writeFile(original)
	})
}

// There is no partition: each peer alternates between the two processes, and receives from both.
func TestAlternatingProcessesOfOneMemberLoseNoWrite(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
			others := hosts[:replicaCount-1]
			clone := s.startClone(hosts[replicaCount-1], others...)
			for range 50 {
				s.runFor(s.drawSkewedDuration(300*time.Millisecond, 6))
				s.routeToClone(clone, slices.DeleteFunc(slices.Clone(others), func(*host) bool { return s.drawBool(0.5) })...)
				startHosts(others...)
				gateway := drawElement(s.random, others...)
				s.sendOnce(gateway, s.newPutRequest(filePaths[0]))
				s.sendOnce(gateway, newGetRequest(filePaths[0]))
				if s.drawBool(0.2) {
					drawElement(s.random, others...).kill()
				}
			}
			clone.cutPower()
			s.routeToClone(clone)
		})
	}
}
