package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

func (h *host) restartOnImage(image *disk, isCopied bool) {
	h.cutPower()
	h.rollBack(image, isCopied)
	h.start()
}

// rollBackLastWrite stops the cell after a write on a bare majority, and reverts the disk of others[0], so that only
// holders have the write. Every machine keeps its continuity record.
func (s *simulation) rollBackLastWrite(hosts []*host) (holders, others []*host) {
	holders, others = hosts[:len(hosts)/2], hosts[len(hosts)/2:]
	image := others[0].disk.cloneDurable()
	killHosts(others[1:]...)
	s.writeFile(holders[0])
	killHosts(hosts...)
	others[0].rollBack(image, false)
	return holders, others
}

func TestOneOldDiskCompletesNoMajority(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for rebootCount := range replicaCount/2 + 2 {
			t.Run(fmt.Sprintf("%d of %d rebooted", rebootCount, replicaCount), func(t *testing.T) {
				runOldDiskScript(t, replicaCount, rebootCount)
			})
		}
	}
}

func runOldDiskScript(t *testing.T, replicaCount, rebootCount int) {
	t.Helper()
	runScript(t, newSettings(replicaCount), func(s *simulation, hosts []*host) {
		holders, others := s.rollBackLastWrite(hosts)
		cutPowerOfHosts(others[:rebootCount]...)
		startHosts(others...)
		s.runFor(10 * time.Second)
		s.requireTrue(s.findPrimary() == nil, "no replica wins without the write")
		holders[0].start()
		s.requireService(others[0])
	})
}

func TestOneCopyOutvotesTwoOldDisks(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		image := hosts[1].disk.cloneDurable()
		s.rollBackLastWrite(hosts)
		hosts[1].rollBack(image, false)
		cutPowerOfHosts(hosts...)
		startHosts(hosts[1:]...)
		s.runFor(1500 * time.Millisecond)
		hosts[0].start()
		s.requireService(hosts[1])
	})
}

// c votes for e in a term that no other replica knows, and forgets it. It then helps a win an earlier term.
// If that term committed on a, b and c, then e would still win with the delayed vote of d.
func TestFirstCommitOutdatesAForgottenVote(t *testing.T) {
	runScript(t, newSettings(5), func(s *simulation, hosts []*host) {
		b, a, c, d, e := hosts[0], hosts[1], hosts[2], hosts[3], hosts[4]
		image, term := c.disk.cloneDurable(), b.getEngine().core.Term()
		s.restrictCandidates(a, e)
		allowA := s.restrictCandidates(e)
		stopHidingTerm := s.dropMessages(func(message *peerwire.PeerMessage) bool { return message.Status.GetTerm() > term }, nil, a, b, d)
		s.dropMessages(selectRaftTypes(raftpb.MsgVote), e, a, b)
		releaseRequests := s.holdMessages(selectRaftTypes(raftpb.MsgVote), e, d)
		b.resign()
		s.holdNextMessage(func(message *peerwire.PeerMessage) bool {
			return hasRaftType(message, raftpb.MsgVoteResp) && message.Raft.Term == term+2
		}, c)()
		resumeE := s.pause(&e.process.tasks)

		c.restartOnImage(image, false)
		stopHidingTerm()
		s.runFor(3 * time.Second)
		s.dropMessages(selectRaftTypes(raftpb.MsgApp), a, d)
		allowA()
		s.stopWhen("a wins", a.isPrimary)
		s.runFor(time.Second)
		s.requireTrue(a.getEngine().core.Term() == term+1 && c.disk.log.LastIndex() == a.disk.log.LastIndex(), "c follows a in the earlier term")

		s.dropMessages(isAnyMessage, a, d)
		s.waitUntil("d suspects a", func() bool { return d.getEngine().core.Primary() == "" })
		releaseRequests()
		s.runFor(pollInterval)
		resumeE()
		s.stopWhen("e wins", e.isPrimary)
	})
}
