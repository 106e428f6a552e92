package consensus

import (
	"cmp"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/electorate"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/core/raftadapter"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// Retire prepares a planned stop: the replica transfers the primary role and never campaigns again.
func (n *Node) Retire() {
	n.election.retiring = true
	if n.leadership != nil {
		n.continueTransfer()
	}
}

// CanTransfer reports whether the replica is a primary with a healthy backup to take over.
func (n *Node) CanTransfer() bool { return n.leadership != nil && n.chooseSuccessor() != 0 }

// chooseSuccessor returns the best healthy voter by electorate.Load, or 0.
func (n *Node) chooseSuccessor() uint64 {
	return n.chooseEligibleSuccessor(func(uint64, raftadapter.Progress) bool { return true })
}

func (n *Node) chooseEligibleSuccessor(isEligible func(raftID uint64, progress raftadapter.Progress) bool) uint64 {
	var successor uint64
	var leastLoad electorate.Load
	n.visitFollowers(func(raftID uint64, follower *follower, progress raftadapter.Progress) {
		if !progress.IsLearner && n.isHealthy(raftID) && isEligible(raftID, progress) &&
			(successor == 0 || follower.load.Compare(leastLoad) < 0) {
			successor, leastLoad = raftID, follower.load
		}
	})
	return successor
}

// StartTransfer makes the primary transfer its role to successor, unless that is 0 or a transfer is in progress.
// The successor's status shows reason.
func (n *Node) StartTransfer(successor uint64, reason string) {
	l := n.leadership
	if l.transferDeadline != 0 || successor == 0 {
		return
	}
	l.lease.forfeited, l.transferReason = true, reason
	l.transferDeadline = n.now + transferTimeout + n.getElectionTimeout()
	n.raft.StartTransfer(successor)
}

func (n *Node) continueTransfer() {
	l := n.leadership
	if l.transferDeadline != 0 && n.now >= l.transferDeadline {
		if l.isPlacementTransfer {
			l.hysteresis.RecordAbort()
		}
		l.transferDeadline, l.isPlacementTransfer = 0, false
		n.raft.AbortTransfer()
	}
	if n.election.retiring {
		n.StartTransfer(n.chooseSuccessor(), "it was stopping")
	}
}

// describeTransfer completes the message that starts the successor's campaign.
func (n *Node) describeTransfer(encoded *peerwire.RaftMessage) {
	if l := n.leadership; l != nil {
		encoded.TransferReason = fmt.Sprintf("got the primary role from %s, because %s", n.options.Name, l.transferReason)
		if l.isPlacementTransfer {
			encoded.TransferBackoffNs = int64(l.hysteresis.Backoff)
			encoded.TransferLatencyNs = int64(n.location.survey.Estimate.Latency)
		}
	}
}

func (n *Node) receiveTransfer(message *raftpb.Message, encoded *peerwire.RaftMessage) {
	if !n.IsCaughtUp() || n.declinesCandidacy() || message.GetTerm() != n.progress.term {
		return
	}
	// The sender has forfeited its lease for this term, and earlier leases ended before its election.
	n.election.promiseUntil = n.now
	n.election.hysteresis = placement.Hysteresis{
		Backoff: time.Duration(encoded.TransferBackoffNs), PredecessorLatency: time.Duration(encoded.TransferLatencyNs),
	}
	n.election.reason = cmp.Or(encoded.TransferReason, "got the primary role by a transfer")
	n.raft.AcceptTransfer(message)
	n.drainRaft()
}
