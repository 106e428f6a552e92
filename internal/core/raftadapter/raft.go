// Package raftadapter contains every call into the Raft library, and every message that lockcell fabricates for it.
// Most methods rely on behavior that the library does not document. contract_test.go has one test for each such
// assumption, so that an upgrade of the library cannot break one unnoticed.
package raftadapter

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/rookline/lockcell/internal/storage/raftlog"
)

const (
	// MaxInflightBytes bounds the queue that a follower's catch-up builds on the leader's network link.
	MaxInflightBytes    = 1 << 20
	maxAppendBytes      = MaxInflightBytes / 4
	maxInflightMessages = 512
	maxApplyingBytes    = 8 << 20
	maxUnappliedBytes   = 64 << 20

	// electionTicks is the period of the library's quorum check. Only StepDown ticks.
	electionTicks = 2

	// unusedRaftID is above the IDs of all replicas, and not reserved by the library.
	unusedRaftID = 1 << 63
)

// Config describes one start of a replica.
type Config struct {
	RaftID                          uint64
	Term, CommitIndex, AppliedIndex uint64
	// Configuration is that at AppliedIndex.
	Configuration *raftpb.ConfState
	Log           raftlog.MemoryView
	// ReadEvictedEntries is raftlog.Log.Entries for entries that Log does not have in memory. It may return none.
	// The library then sends an empty append until RetryAppend, or asks again for the entries to apply in TakeReady.
	ReadEvictedEntries func(low, high, maxBytes uint64) []*raftpb.Entry
	// CountOrdinaryEntries returns how many entries from low on are known to be no configuration change.
	CountOrdinaryEntries func(low uint64) uint64
	// GetSnapshotIndex returns a lower bound of the index of a snapshot, or 0 if none may be sent now.
	GetSnapshotIndex func() uint64
}

// Raft is the library's state machine, with asynchronous log writes and without its timers and heartbeats.
type Raft struct {
	raftID  uint64
	node    *raft.RawNode
	storage *storage
	status  Status
	// repeatedProbes are those that RetryAppend has caused since the last TakeReady.
	repeatedProbes []probe
}

// probe is an append to a follower whose log may or may not end at previousIndex.
type probe struct{ followerID, previousIndex uint64 }

// Status is the library's state after the messages of one call of TakeReady.
type Status struct {
	Term, CommitIndex uint64
	IsLeader          bool
}

// Progress is the leader's view of a follower's log.
type Progress struct {
	Match, Next uint64
	// IsReplicating is false while the leader probes the follower's log or sends it a snapshot.
	IsReplicating, AwaitsSnapshot, IsLearner bool
}

// New returns a follower without a leader.
func New(config Config) (*Raft, error) {
	r := &Raft{raftID: config.RaftID, storage: &storage{Config: config}, status: Status{Term: config.Term, CommitIndex: config.CommitIndex}}
	var err error
	r.node, err = raft.NewRawNode(&raft.Config{
		ID: config.RaftID, Storage: r.storage, Applied: config.AppliedIndex, Logger: discardLogger{},
		ElectionTick: electionTicks, HeartbeatTick: 1, CheckQuorum: true,
		PreVote: true, AsyncStorageWrites: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: MaxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes, MaxUncommittedEntriesSize: maxUnappliedBytes,
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft: %w", err)
	}
	return r, nil
}

// Step processes a message from a peer, or a response of a storage message. It ignores one from a former member.
func (r *Raft) Step(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgAppResp && message.GetIndex() == 0 && !message.GetReject() {
		// This answers an append of an older term. If the receiver leads the newer term too, the
		// library would take it for the acknowledgement of an empty log, and send a snapshot.
		r.RaiseTerm(message.GetTerm())
		return
	}
	if r.rejectsAcknowledgedEntry(message) {
		// The rejection is outdated, or the follower has lost entries. The library never probes below
		// Progress.Match, so it would repeat the rejected append once per round trip.
		r.RaiseTerm(message.GetTerm())
		return
	}
	_ = r.node.Step(message)
}

func (r *Raft) rejectsAcknowledgedEntry(message *raftpb.Message) (isAcknowledged bool) {
	if message.GetType() != raftpb.MsgAppResp || !message.GetReject() {
		return false
	}
	r.VisitFollowers(func(raftID uint64, progress Progress) {
		if raftID == message.GetFrom() {
			isAcknowledged = message.GetIndex() <= progress.Match
		}
	})
	return isAcknowledged
}

// TakeReady returns the pending messages for peers, the log writer and the applier. ok is false if nothing has changed.
func (r *Raft) TakeReady() (messages []*raftpb.Message, status Status, ok bool) {
	if !r.node.HasReady() {
		return nil, r.status, false
	}
	ready := r.node.Ready()
	if ready.HardState != nil {
		r.status.Term, r.status.CommitIndex = ready.GetTerm(), ready.GetCommit()
	}
	if ready.SoftState != nil {
		r.status.IsLeader = ready.RaftState == raft.StateLeader
	}
	r.omitProbeEntries(ready.Messages)
	messages = ready.Messages[:0]
	for i, message := range ready.Messages {
		if kind := message.GetType(); kind != raftpb.MsgHeartbeat && kind != raftpb.MsgHeartbeatResp && !isSuperseded(message, ready.Messages[i+1:]) {
			messages = append(messages, message)
		}
	}
	// HasReady stays true while committed entries are being read from the disk.
	return messages, r.status, len(ready.Messages) > 0 || ready.HardState != nil || ready.SoftState != nil
}

// isSuperseded reports whether message only announces a commit index that one of later also carries.
func isSuperseded(message *raftpb.Message, later []*raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 &&
		slices.ContainsFunc(later, func(other *raftpb.Message) bool {
			return other.GetType() == raftpb.MsgApp && other.GetTo() == message.GetTo()
		})
}

// CommitIndex can be ahead of the latest Status.
func (r *Raft) CommitIndex() uint64 { return r.node.BasicStatus().GetCommit() }

// RaiseTerm adopts term, if it is newer, as a follower without a leader.
func (r *Raft) RaiseTerm(term uint64) {
	if term > r.status.Term {
		// ForgetLeader is the one message that RawNode accepts from any sender and that has no other effect.
		r.Step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// FollowLeader follows leaderID, which can be 0, in term, and commits up to commitIndex without any check of the log.
func (r *Raft) FollowLeader(leaderID, term, commitIndex uint64) {
	r.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, Term: &term, Commit: &commitIndex})
}

// OfferSnapshot makes the next MsgStorageAppend carry snapshot, unless the log has reached or contains its last entry.
func (r *Raft) OfferSnapshot(leaderID uint64, snapshot *raftpb.Snapshot) {
	r.Step(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: &leaderID, Term: new(r.status.Term), Snapshot: snapshot})
}

// ExtendLog appends entries after the last entry, which has lastTerm and lastIndex, as a follower in the current term.
// That term is no lower than theirs. The acknowledgement is addressed to no replica.
func (r *Raft) ExtendLog(lastTerm, lastIndex uint64, entries []*raftpb.Entry) {
	r.Step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(unusedRaftID)), Term: new(r.status.Term), LogTerm: &lastTerm, Index: &lastIndex, Entries: entries,
	})
}

// RejectProbe steps the answer that followerID, whose log ends at lastTerm and lastIndex, would give to the append after
// probedIndex. That acknowledges nothing.
func (r *Raft) RejectProbe(followerID, probedIndex, lastTerm, lastIndex uint64) {
	r.Step(&raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: &followerID, Term: new(r.status.Term), Reject: new(true),
		Index: &probedIndex, LogTerm: &lastTerm, RejectHint: &lastIndex,
	})
}

// ApplyChange takes a committed configuration change into effect.
func (r *Raft) ApplyChange(change *raftpb.ConfChangeV2) *raftpb.ConfState {
	return r.node.ApplyConfChange(change)
}

// Campaign starts a pre-vote, unless a committed configuration change may be unapplied.
func (r *Raft) Campaign() {
	r.storage.isCampaigning = true
	_ = r.node.Campaign()
	r.storage.isCampaigning = false
}

// AcceptTransfer is Campaign for a MsgTimeoutNow, without the pre-vote.
func (r *Raft) AcceptTransfer(message *raftpb.Message) {
	r.storage.isCampaigning = true
	r.Step(message)
	r.storage.isCampaigning = false
}

// IsTransferRequest reports whether a vote request follows AcceptTransfer.
func IsTransferRequest(request *raftpb.Message) bool {
	return string(request.Context) == "CampaignTransfer"
}

// GrantPreVote counts the pre-vote of voterID for term.
func (r *Raft) GrantPreVote(voterID, term uint64) {
	r.Step(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: &voterID, Term: &term})
}

// StepVoteRequest answers a MsgVote or MsgPreVote, which a follower without ticks would ignore for as long as it has a leader.
func (r *Raft) StepVoteRequest(request *raftpb.Message) {
	_ = r.node.ForgetLeader()
	r.Step(request)
}

// Propose appends an entry with a copy of data. It returns false on a follower, during a transfer, and while
// too many entries are unapplied.
func (r *Raft) Propose(data []byte) bool { return r.node.Propose(data) == nil }

// ProposeChange is Propose for a configuration change. The entry is empty unless the leader has applied the previous
// change and all entries of earlier terms.
func (r *Raft) ProposeChange(change *raftpb.ConfChangeV2) bool {
	return r.node.ProposeConfChange(change) == nil
}

// RetryAppend makes the leader send followerID the next append, if it lacks entries. The repetition of an unanswered
// probe has no entries, because those of the first may still be on a slow link. The answer to either ends the probing.
func (r *Raft) RetryAppend(followerID uint64) {
	if unanswered, found := r.findUnansweredProbe(followerID); found {
		r.repeatedProbes = append(r.repeatedProbes, unanswered)
	}
	r.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &followerID, Term: new(r.status.Term)})
}

func (r *Raft) findUnansweredProbe(followerID uint64) (unanswered probe, found bool) {
	r.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID == followerID && progress.State == tracker.StateProbe && progress.MsgAppFlowPaused {
			unanswered, found = probe{followerID, progress.Next - 1}, true
		}
	})
	return unanswered, found
}

// omitProbeEntries empties the repeated probes among messages. The library counts no entry of a probe as sent.
func (r *Raft) omitProbeEntries(messages []*raftpb.Message) {
	for _, repeated := range r.repeatedProbes {
		if current, _ := r.findUnansweredProbe(repeated.followerID); current != repeated {
			continue
		}
		for _, message := range messages {
			if message.GetType() == raftpb.MsgApp && (probe{message.GetTo(), message.GetIndex()}) == repeated {
				message.Entries = nil
			}
		}
	}
	r.repeatedProbes = nil
}

// ReportSnapshot lets the leader probe followerID again after a MsgSnap.
func (r *Raft) ReportSnapshot(followerID uint64, succeeded bool) {
	status := raft.SnapshotFailure
	if succeeded {
		status = raft.SnapshotFinish
	}
	r.node.ReportSnapshot(followerID, status)
}

// VisitFollowers calls visit in the order of the Raft IDs.
func (r *Raft) VisitFollowers(visit func(raftID uint64, progress Progress)) {
	r.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if raftID != r.raftID {
			visit(raftID, Progress{
				Match: progress.Match, Next: progress.Next, IsReplicating: progress.State == tracker.StateReplicate,
				AwaitsSnapshot: progress.State == tracker.StateSnapshot, IsLearner: progress.IsLearner,
			})
		}
	})
}

// StartTransfer refuses proposals until AbortTransfer, and sends MsgTimeoutNow once successorID has the whole log.
func (r *Raft) StartTransfer(successorID uint64) { r.node.TransferLeader(successorID) }

// AbortTransfer accepts proposals again.
func (r *Raft) AbortTransfer() { r.node.TransferLeader(r.raftID) }

// StepDown ends leadership without a new term. The library offers that only through its quorum
// check, which fails the second time if no message is stepped in between. A sole voter stays the leader.
func (r *Raft) StepDown() {
	for range 2 * electionTicks {
		if r.node.BasicStatus().RaftState == raft.StateLeader {
			r.node.Tick()
		}
	}
}
