package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// An unverified voter refuses every log that is less current than one of which it has heard. If the holder of that log
// reaches too few voters to win, it would block the cold start of the others. It therefore copies its additional entries
// to the voters that it reaches, and one of them wins. A log only grows by that, and nothing is acknowledged or committed.
const (
	// logSuffixType is the message type of such a copy. Earlier releases ignore it.
	logSuffixType = raftpb.MsgProp
	// logSuffixRetryInterval separates two copies of the same entries.
	logSuffixRetryInterval = time.Second
)

// sentSuffix is the latest copy to one peer, which followed index.
type sentSuffix struct {
	index   uint64
	retryAt time.Duration
}

func (n *Node) maybeSendLogSuffixes() {
	if !n.isElecting() || n.IsWriting() || n.now < n.recovery.absentVoterDeadline || n.getDiskTrust() == wire.DiskTrust_DISK_OUTDATED ||
		n.getElectionVoters().hasTrustedQuorum(n.collectElectorate().getTrust) {
		return
	}
	for _, receiver := range n.directory.peers {
		status := n.getCurrentStatus(receiver)
		if !status.GetElecting() || status.DiskTrust == wire.DiskTrust_DISK_VERIFIED || !n.mayBeVoter(receiver) || status.LastIndex >= n.progress.last.index ||
			receiver.sentSuffix.index == status.LastIndex && n.now < receiver.sentSuffix.retryAt {
			continue
		}
		if term, err := n.log.Term(status.LastIndex); err == nil && term == status.LastTerm {
			n.sendLogSuffix(receiver, logPosition{term, status.LastIndex})
		}
	}
}

func (n *Node) sendLogSuffix(receiver *peer, after logPosition) {
	low, high := after.index+1, n.progress.last.index+1
	entries, _ := n.log.CachedEntries(low, high, raftadapter.MaxInflightBytes)
	if len(entries) == 0 {
		entries = n.readEvictedEntries(low, high, raftadapter.MaxInflightBytes)
	}
	if len(entries) > 0 {
		receiver.sentSuffix = sentSuffix{after.index, n.now + logSuffixRetryInterval}
		n.send(receiver, raftadapter.EncodeMessage(&raftpb.Message{
			Type: logSuffixType.Enum(), To: &receiver.raftID, LogTerm: &after.term, Index: &after.index, Entries: entries,
		}))
	}
}

func (n *Node) receiveLogSuffix(message *raftpb.Message) {
	if !n.isElecting() || n.getDiskTrust() == wire.DiskTrust_DISK_VERIFIED || len(message.Entries) == 0 {
		return
	}
	if n.drainRaft(); n.progress.last == (logPosition{message.GetLogTerm(), message.GetIndex()}) {
		n.options.Logger.Info("copying entries from a voter that cannot be elected", "entry_count", len(message.Entries))
		n.raiseTerm(message.Entries[len(message.Entries)-1].GetTerm())
		n.election.votes = nil
		n.raft.ExtendLog(message.GetLogTerm(), message.GetIndex(), message.Entries)
		n.drainRaft()
	}
}
