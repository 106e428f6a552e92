package consensus

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// An unverified voter refuses every log that is less current than one of which it has heard. If the holder of that log
// reaches too few voters to win, it would block the cold start of the others. It therefore copies its additional
// entries to the voters that it reaches, and one of them wins. A log only grows by that, and nothing is acknowledged or
// committed. A voter that refuses a candidate also relays such a copy to it, because its own log may be too old to
// continue. A verified voter gets a copy only on request, or from sendSuffixToBetterCandidate.
const (
	// logSuffixType is the message type of such a copy. Without entries it requests a copy
	// for the candidate whose Raft ID is in its context, which the reply repeats, or without a context for its sender.
	logSuffixType = raftpb.MsgProp
	// logSuffixRetryInterval separates two copies of the same entries.
	logSuffixRetryInterval = time.Second
	// maxElectionSuffixBytes bounds a copy that delays an ordinary election.
	maxElectionSuffixBytes = 256 << 10
)

// sentSuffix is the latest copy to one peer, which followed index.
type sentSuffix struct {
	index   uint64
	retryAt time.Duration
}

// suffixRequest holds the arguments of a call of sendLogSuffix that waits for a read of the log.
type suffixRequest struct {
	after   logposition.Position
	context []byte
}

func (n *Node) maySendLogSuffix() bool {
	return n.isElecting() && !n.IsWriting() && n.now >= n.election.absentVoterDeadline &&
		n.rejoin.GetDiskTrust() != peerwire.DiskTrust_DISK_OUTDATED &&
		!n.collectElectorate().HasTrustedQuorum(n.getElectionVoters())
}

func (n *Node) maybeSendLogSuffixes() {
	n.maybeRequestOwnLogSuffixes()
	if !n.maySendLogSuffix() {
		return
	}
	for _, receiver := range n.directory.Peers() {
		status := n.directory.GetCurrentStatus(receiver)
		if !status.GetElecting() || status.DiskTrust == peerwire.DiskTrust_DISK_VERIFIED || !n.mayBeVoter(receiver) ||
			receiver.State.sentSuffix.index == status.LastIndex && n.now < receiver.State.sentSuffix.retryAt {
			continue
		}
		n.sendLogSuffix(receiver, logposition.GetLast(status), nil)
	}
}

// sendSuffixToBetterCandidate is for the first candidate of an ordinary election. If a much better one only lacks the
// failed primary's last entries, it sends them, like a delayed append of that primary, and returns true. The receiver
// then wins, and this voter's clients need not leave it. See journal/decisions/client-balance.md.
func (n *Node) sendSuffixToBetterCandidate(electors electorate.Set) (hasSent bool) {
	self := electors[0]
	best := electors.SelectBestCandidate(self)
	if !self.IsCaughtUp || !best.Load.IsMuchBetterThan(self.Load) || best.Last.Index >= self.Last.Index ||
		best.Term != self.Term || best.Last.Term != self.Term || self.Last.Term != self.Term {
		return false
	}
	entries, _ := n.log.CachedEntries(best.Last.Index+1, self.Last.Index+1, maxElectionSuffixBytes)
	if uint64(len(entries)) != self.Last.Index-best.Last.Index {
		return false
	}
	n.sendLogSuffix(n.directory.FindPeer(best.RaftID), best.Last, nil)
	return true
}

// maybeRequestOwnLogSuffixes is for a verified voter in a cold start that needs unverified ones. A more current log
// keeps it from campaigning, and its own can keep the others from it.
func (n *Node) maybeRequestOwnLogSuffixes() {
	if !n.isElecting() || n.rejoin.GetDiskTrust() != peerwire.DiskTrust_DISK_VERIFIED ||
		n.now < n.exchange.nextSuffixRequest {
		return
	}
	if electors, voters := n.collectElectorate(), n.getElectionVoters(); voters.Contains(n.identity.RaftId) &&
		!voters.HasQuorum(electors.SelectVerified().Contains) && electors.HasTrustedQuorum(voters) {
		n.exchange.nextSuffixRequest = n.now + logSuffixRetryInterval
		n.requestLogSuffixes(n.identity.RaftId, n.progress.last)
	}
}

// requestLogSuffixes asks the voters whose logs are more current than candidate, that of candidateID, for their
// additional entries.
func (n *Node) requestLogSuffixes(candidateID uint64, candidate logposition.Position) {
	var context []byte
	if candidateID != n.identity.RaftId {
		context = encodeNonce(candidateID)
	}
	for _, holder := range n.directory.Peers() {
		if n.directory.GetCurrentStatus(holder).GetElecting() && n.mayBeVoter(holder) &&
			holder.ReportedLog.Last.Compare(candidate) > 0 {
			n.send(holder, raftadapter.EncodeMessage(&raftpb.Message{
				Type: logSuffixType.Enum(), To: &holder.RaftID, LogTerm: &candidate.Term, Index: &candidate.Index,
				Context: context,
			}))
		}
	}
}

// sendLogSuffix does nothing unless the log continues the one that ends at after.
func (n *Node) sendLogSuffix(receiver *peer, after logposition.Position, context []byte) {
	if term, err := n.log.Term(after.Index); err != nil || term != after.Term || after.Index >= n.progress.last.Index {
		return
	}
	low, high := after.Index+1, n.progress.last.Index+1
	entries, _ := n.log.CachedEntries(low, high, raftadapter.MaxInflightBytes)
	if len(entries) == 0 {
		entries = n.readEvictedEntries(low, high, raftadapter.MaxInflightBytes)
	}
	if len(entries) == 0 {
		receiver.State.pendingSuffix = &suffixRequest{after, slices.Clone(context)}
		return
	}
	receiver.State.sentSuffix = sentSuffix{after.Index, n.now + logSuffixRetryInterval}
	n.send(receiver, raftadapter.EncodeMessage(&raftpb.Message{
		Type: logSuffixType.Enum(), To: &receiver.RaftID, LogTerm: &after.Term, Index: &after.Index, Entries: entries,
		Context: context,
	}))
}

// sendPendingLogSuffixes is called after a read of the entries from index low. They can expire before a request is
// repeated.
func (n *Node) sendPendingLogSuffixes(low uint64) {
	for _, receiver := range n.directory.Peers() {
		if pending := receiver.State.pendingSuffix; pending != nil && pending.after.Index+1 == low {
			receiver.State.pendingSuffix = nil
			if n.maySendLogSuffix() {
				n.sendLogSuffix(receiver, pending.after, pending.context)
			}
		}
	}
}

func (n *Node) receiveLogSuffix(message *raftpb.Message) {
	switch {
	case len(message.Entries) == 0:
		if requester := n.directory.FindPeer(message.GetFrom()); requester != nil && n.maySendLogSuffix() {
			n.sendLogSuffix(requester, logposition.GetLogEnd(message), message.Context)
		}
	case len(message.Context) == binary.Size(n.identity.RaftId):
		message.To, message.Context = new(binary.BigEndian.Uint64(message.Context)), nil
		n.sendRaftMessage(message)
	default:
		n.appendLogSuffix(message)
	}
}

// appendLogSuffix stops before a configuration change. A copy has no commit index, so after two changes
// this voter would campaign in a configuration whose majority need not overlap the current one.
func (n *Node) appendLogSuffix(message *raftpb.Message) {
	if index := slices.IndexFunc(message.Entries, func(entry *raftpb.Entry) bool { return entry.GetType() != raftpb.EntryNormal }); index >= 0 {
		message.Entries = message.Entries[:index]
	}
	if !n.isElecting() || len(message.Entries) == 0 {
		return
	}
	n.drainRaft()
	if n.progress.last != logposition.GetLogEnd(message) {
		return
	}
	isSuperseded := n.detectSupersedingEntry(message.Entries)
	if !isSuperseded {
		n.options.Logger.Info("copying entries from another voter before an election", "entry_count", len(message.Entries))
		n.raiseTerm(message.Entries[len(message.Entries)-1].GetTerm())
		n.election.votes = nil
		n.raft.ExtendLog(message.GetLogTerm(), message.GetIndex(), message.Entries)
		n.drainRaft()
	}
}
