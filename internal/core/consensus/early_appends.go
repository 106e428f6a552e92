package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
)

const maxEarlyAppendCount = 16

// earlyAppends holds appends that have overtaken their predecessors, for about one heartbeat interval.
//
// The library would reject them. The primary would then send further entries only after an acknowledgement, so
// this replica's clients would wait for its own fsync, and not only for those of a majority.
type earlyAppends struct {
	// messages are in the order of their indexes. The first of them to arrive did so at heldAt.
	messages []*raftpb.Message
	heldAt   time.Duration
	// received is the end of the contiguous appends. It is ahead of logProgress.last until the library is drained.
	received logposition.Position
}

// isEarlyAppend reports whether message leaves a gap in the entries that the current primary has been sending.
// The probes that follow an election or a restart must be rejected at once.
func (n *Node) isEarlyAppend(message *raftpb.Message) bool {
	last := n.progress.last
	if n.early.received.Compare(last) > 0 {
		last = n.early.received
	}
	return n.IsCaughtUp() && message.GetTerm() == last.Term && message.GetIndex() > last.Index
}

func (n *Node) receiveAppend(message *raftpb.Message) {
	early := &n.early
	if !n.isEarlyAppend(message) {
		n.stepAppend(message)
	} else {
		if len(early.messages) == 0 {
			early.heldAt = n.now
		}
		early.messages = append(early.messages, message)
		slices.SortStableFunc(early.messages, func(a, b *raftpb.Message) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	}
	n.releaseEarlyAppends()
}

// releaseEarlyAppends steps the held appends whose predecessors have arrived, or all if a predecessor seems lost.
func (n *Node) releaseEarlyAppends() {
	early := &n.early
	isPredecessorLost := len(early.messages) > maxEarlyAppendCount || n.now-early.heldAt >= n.options.Timing.HeartbeatInterval
	for len(early.messages) > 0 && n.stopReason == nil {
		message := early.messages[0]
		if !isPredecessorLost && n.isEarlyAppend(message) {
			return
		}
		early.messages = slices.Delete(early.messages, 0, 1)
		n.maybeAdmitInColdStart(message.GetTerm())
		if n.rejoin.IsAdmitted() {
			n.stepAppend(message)
		}
	}
}

func (n *Node) stepAppend(message *raftpb.Message) {
	hasStopped := n.detectAppendConflict(message)
	if !hasStopped && message.GetTerm() >= n.progress.term {
		hasStopped = n.detectSupersedingEntry(message.Entries)
	}
	if hasStopped {
		return
	}
	end := logposition.Position{Term: message.GetTerm(), Index: message.GetIndex() + uint64(len(message.Entries))}
	isContiguous := n.IsCaughtUp() && end.Term == n.progress.last.Term && !n.isEarlyAppend(message)
	if isContiguous && end.Compare(n.early.received) > 0 {
		n.early.received = end
	}
	n.superseded.RecordAnnouncedCommit(message.GetTerm(), message.GetCommit())
	n.stepRaft(message)
}
