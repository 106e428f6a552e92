package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// electBeforeLateVote reboots a voter, and stops when winner has won without its vote. Nothing commits until
// releaseAcknowledgements is called.
func (s *simulation) electBeforeLateVote(winner, rebooted *host) (releaseVote, releaseAcknowledgements func()) {
	allowCandidates := s.restrictCandidates()
	rebooted.cutPower()
	rebooted.start()
	s.runFor(time.Second)
	releaseVote = s.holdMessages(selectRaftTypes(raftpb.MsgVoteResp), rebooted)
	releaseAcknowledgements = s.holdMessages(selectRaftTypes(raftpb.MsgAppResp), nil)
	allowCandidates()
	allowCandidates = s.restrictCandidates(winner)
	s.stopWhen("the verified voter wins", winner.isPrimary)
	allowCandidates()
	return releaseVote, releaseAcknowledgements
}

func TestLateVoteAfterLargeWritesDoesNotBlockTheFirstCommit(t *testing.T) {
	const contentBytes = raftadapter.MaxInflightBytes / 8
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		winner := hosts[1]
		releaseVote, releaseAcknowledgements := s.electBeforeLateVote(winner, hosts[0])
		term := winner.getEngine().core.Term()
		var writes []*operation
		for range 16 {
			put := s.newPutOperation(filePaths[0])
			put.Content = append(put.Content, make([]byte, contentBytes)...)
			writes = append(writes, s.sendOnce(hosts[1+len(writes)%2], newTransactionRequest(put)))
			s.runFor(2 * time.Millisecond)
		}
		s.runFor(50 * time.Millisecond)
		releaseVote()
		s.runFor(10 * time.Millisecond)
		releaseAcknowledgements()
		for _, write := range writes {
			s.requireSuccess(write)
		}
		s.requireTrue(winner.getEngine().core.Term() == term, "the writes commit in the term of the election")
	})
}

// The voter starts again after its vote, and the primary appends the incarnation of that start before the vote arrives.
func TestLateVoteOfAnEarlierStartDoesNotSupersedeALaterStart(t *testing.T) {
	runScript(t, newSettings(3), func(s *simulation, hosts []*host) {
		rebooted, winner := hosts[0], hosts[1]
		nonceByIndex := map[uint64]uint64{}
		s.dropMessages(func(message *peerwire.PeerMessage) bool {
			if hasRaftType(message, raftpb.MsgApp) {
				for _, entry := range raftadapter.DecodeMessage(message).Entries {
					if incarnation := entrydata.DecodeIncarnation(entry); incarnation != nil && entry.GetTerm() == message.Raft.Term {
						nonceByIndex[entry.GetIndex()] = incarnation.Nonce
					}
				}
			}
			return false
		}, winner)
		releaseVote, releaseAcknowledgements := s.electBeforeLateVote(winner, rebooted)
		s.runFor(10 * time.Millisecond)
		lastIndex := winner.disk.log.LastIndex()
		rebooted.kill()
		rebooted.start()
		s.stopWhen("the primary stores the admission of the later start", func() bool { return winner.disk.log.LastIndex() > lastIndex })
		releaseVote()
		s.runFor(10 * time.Millisecond)
		releaseAcknowledgements()
		s.waitUntilHealthy()
		// A status of the earlier start can have caused an incarnation too, before that of the later start.
		nonces := slices.Compact(slices.Sorted(maps.Values(nonceByIndex)))
		s.requireTrue(len(nonces) > 0 && len(nonces) == len(nonceByIndex), fmt.Sprintf("no start repeats its incarnation in %v", nonceByIndex))
	})
}
