package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/base/invariant"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/timing"
	"github.com/rookline/lockcell/internal/core/raftadapter"
)

// logProgress follows entries through the local log, the commit and the state machine.
// Invariant: appliedIndex <= deliveredIndex <= commitIndex <= last.Index.
type logProgress struct {
	term        uint64
	last        logposition.Position
	commitIndex uint64
	// storedCommitIndex is the commit index that the log held at this start.
	storedCommitIndex uint64
	deliveredIndex    uint64 // passed to Effects.Apply
	appliedIndex      uint64
	// replicatedIndex is the last index that every answering member has stored, according to the primary.
	replicatedIndex uint64
	// acknowledged is the term and index of the latest acknowledgement, sent at acknowledgedAt.
	acknowledged   logposition.Position
	acknowledgedAt time.Duration

	// hardState is the latest message of the library that has a hard state. isCommitUnwritten says that its
	// commit index waits for the next write.
	hardState         *raftpb.Message
	isCommitUnwritten bool
	pendingWriteCount int
	// writeProgressAt and applyProgressAt are the times at which pending work last started or moved.
	writeProgressAt, applyProgressAt timing.AwakeTime
	writeLatency                     time.Duration
}

func (n *Node) restoreProgress(appliedIndex uint64) error {
	lastIndex := n.log.LastIndex()
	lastTerm, err := n.log.Term(lastIndex)
	if err != nil {
		return fmt.Errorf("read the term of last log index %d: %w", lastIndex, err)
	}
	hardState := n.log.HardState()
	n.delivery.completedIndex = appliedIndex
	n.progress = logProgress{
		term: max(hardState.GetTerm(), lastTerm), last: logposition.Position{Term: lastTerm, Index: lastIndex},
		// A change of the commit index alone is not synced, so the stored one can lag.
		storedCommitIndex: min(hardState.GetCommit(), lastIndex),
		commitIndex:       max(min(hardState.GetCommit(), lastIndex), appliedIndex),
		deliveredIndex:    appliedIndex, appliedIndex: appliedIndex,
	}
	return nil
}

func (n *Node) drainRaft() {
	for n.stopReason == nil {
		messages, status, ok := n.raft.TakeReady()
		if !ok {
			return
		}
		if status.Term < n.progress.term || status.CommitIndex < n.progress.commitIndex {
			invariant.Fail("term %d and commit index %d have decreased to %+v", n.progress.term, n.progress.commitIndex, status)
		}
		n.progress.commitIndex = status.CommitIndex
		if status.Term != n.progress.term {
			n.enterTerm(status.Term)
		}
		for _, message := range messages {
			n.dispatchRaftMessage(message)
		}
		n.updateRole(status.IsLeader)
	}
}

// sendResponse omits an acknowledgement that says what the primary was just told, as the answer to an append without
// entries does.
func (n *Node) sendResponse(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgAppResp && !response.GetReject() {
		position := logposition.Get(response)
		if position == n.progress.acknowledged && n.now-n.progress.acknowledgedAt < appendRetryInterval/2 {
			return
		}
		n.progress.acknowledged, n.progress.acknowledgedAt = position, n.now
	}
	n.sendRaftMessage(response)
}

func (n *Node) dispatchRaftMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		n.startPersist(message)
	case raftpb.MsgStorageApply:
		n.acceptCommittedEntries(message)
	case raftpb.MsgSnap:
		n.startSnapshot(message)
	default:
		n.sendRaftMessage(message)
	}
}

func (n *Node) sendRaftMessage(message *raftpb.Message) {
	if receiver := n.directory.FindPeer(message.GetTo()); receiver != nil {
		encoded := raftadapter.EncodeMessage(message)
		switch message.GetType() {
		case raftpb.MsgVote:
			encoded.Raft.CandidateNonce, encoded.Raft.Fences = n.nonce, n.listSupersededToRequest()
		case raftpb.MsgVoteResp:
			encoded.Raft.DiskTrust, encoded.Raft.Fences = n.election.voteTrust, n.superseded.ListMessages()
		case raftpb.MsgTimeoutNow:
			n.describeTransfer(encoded.Raft)
		default:
			encoded.Raft.DiskTrust = n.rejoin.GetDiskTrust()
		}
		n.send(receiver, encoded)
	}
}

// needsWrite reports whether message does more than raise the commit index and acknowledge entries that are durable.
func (n *Node) needsWrite(message *raftpb.Message) bool {
	previous := n.progress.hardState
	return n.IsWriting() || len(message.Entries) > 0 || message.Snapshot != nil ||
		message.Term != nil && (message.GetTerm() != previous.GetTerm() || message.GetVote() != previous.GetVote()) ||
		slices.ContainsFunc(message.Responses, func(response *raftpb.Message) bool {
			return response.GetType() != raftpb.MsgAppResp || response.GetTo() == n.identity.RaftId
		})
}

// startPersist does not wake the log writer for the announcement of a commit, which it would not sync anyway.
func (n *Node) startPersist(message *raftpb.Message) {
	progress, needsWrite := &n.progress, n.needsWrite(message)
	if message.Term != nil {
		progress.hardState = message
	} else if progress.isCommitUnwritten {
		message.Term, message.Vote, message.Commit = progress.hardState.Term, progress.hardState.Vote, progress.hardState.Commit
	}
	progress.isCommitUnwritten = !needsWrite && message.Term != nil
	if !needsWrite {
		n.deliverResponses(message)
		return
	}
	n.addressVotes(message.Responses)
	// New superseded incarnations become durable with the vote that has added them. This precedes adoptSnapshot, which
	// removes records that a crash during the installation would need.
	message.Context = n.superseded.TakeChangedMetadata()
	if message.Snapshot != nil {
		n.adoptSnapshot(message.Snapshot)
	}
	if count := len(message.Entries); count > 0 {
		if firstIndex := message.Entries[0].GetIndex(); firstIndex <= progress.deliveredIndex {
			invariant.Fail("a write from index %d replaces entries up to delivered index %d", firstIndex, progress.deliveredIndex)
		}
		n.recordAppendedIncarnations(message.Entries)
		last := message.Entries[count-1]
		n.progress.last = logposition.Get(last)
	}
	if n.progress.pendingWriteCount == 0 {
		n.progress.writeProgressAt = n.awake
	}
	n.progress.pendingWriteCount++
	n.delivery.unsynced = append(n.delivery.unsynced, message.Entries...)
	n.effects.Persist(message)
}

// FinishPersist reports that messages from Effects.Persist are durable.
func (n *Node) FinishPersist(messages []*raftpb.Message) {
	progress := &n.progress
	latency := min(n.awake.Sub(progress.writeProgressAt), 2*n.getDiskStallTimeout())
	progress.writeLatency = timing.SmoothEstimate(progress.writeLatency, latency)
	progress.writeProgressAt, n.location.writeLatency = n.awake, latency
	progress.pendingWriteCount -= len(messages)
	for _, message := range messages {
		progress.appliedIndex = max(progress.appliedIndex, message.GetSnapshot().GetMetadata().GetIndex())
		n.delivery.unsynced = slices.Delete(n.delivery.unsynced, 0, len(message.Entries))
		n.deliverResponses(message)
	}
}

func (n *Node) deliverResponses(persisted *raftpb.Message) {
	for _, response := range persisted.Responses {
		switch {
		case response.GetType() == raftpb.MsgVoteResp && !response.GetReject():
			n.election.heldVotes = append(n.election.heldVotes, response)
		case response.GetTo() == n.identity.RaftId && response.GetType() == raftpb.MsgAppResp:
			n.receiveAcknowledgement(response, n.rejoin.GetDiskTrust())
		case response.GetTo() == n.identity.RaftId:
			n.stepRaft(response)
		default:
			n.sendResponse(response)
		}
	}
}

func (n *Node) getDiskStallTimeout() time.Duration {
	return diskStallTimeout + 4*n.progress.writeLatency
}

// isDiskStalled reports whether the log or the state machine has pending work and does not move.
func (n *Node) isDiskStalled() bool {
	progress := &n.progress
	return progress.pendingWriteCount > 0 && n.awake.Sub(progress.writeProgressAt) > n.getDiskStallTimeout() ||
		progress.deliveredIndex > progress.appliedIndex &&
			n.awake.Sub(progress.applyProgressAt) > applyStallTimeout+n.getDiskStallTimeout()
}

// Term returns the replica's Raft term.
func (n *Node) Term() uint64 { return n.progress.term }

// CommitIndex returns the last index that this replica knows to be committed.
func (n *Node) CommitIndex() uint64 { return n.progress.commitIndex }

// IsWriting reports whether a write to the local log is in progress.
func (n *Node) IsWriting() bool { return n.progress.pendingWriteCount > 0 }
