package consensus

import (
	"github.com/rookline/lockcell/internal/core/consensus/entrydata"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/core/consensus/recovery"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// rejoinRequest is the primary's record of one peer's latest request.
type rejoinRequest struct {
	nonce uint64
	index uint64 // 0 until the entry has committed
}

// IsCaughtUp reports whether the replica may vote and serve local reads.
func (n *Node) IsCaughtUp() bool { return n.rejoin.IsCaughtUp() }

// IsAdmissionCommitted reports whether the cell has committed a rejoin entry for this start.
func (n *Node) IsAdmissionCommitted() bool { return n.rejoin.IsEntryCommitted() }

// IsRecoveryDurable reports whether the disk has caught up too, so that the next start may trust it.
func (n *Node) IsRecoveryDurable() bool { return n.rejoin.IsDurable(n.progress.appliedIndex) }

// maybeAdmitInColdStart is called for each message of the primary of term, which only an admitted replica may step.
// The first such message from the winner of a cold start admits its voters.
func (n *Node) maybeAdmitInColdStart(term uint64) {
	if n.rejoin.IsColdStartTerm(term) {
		n.admit(logposition.Position{Term: term})
	}
}

func (n *Node) admit(target logposition.Position) {
	if n.rejoin.Phase() == peerwire.Phase_PHASE_RECOVERING {
		n.rejoin.Admit(target)
		n.options.Logger.Info("admitted", "cold_start", target.Term != 0, "last_index", n.progress.last.Index)
		n.maybeFinishRecovery()
	}
}

func (n *Node) maybeFinishRecovery() {
	if n.rejoin.CanFinish() && n.isOwnIncarnationDelivered() {
		n.rejoin.Finish()
		n.options.Logger.Info("caught up", "index", n.rejoin.Delivered().Index)
	}
}

// continueRecovery processes what a peer's status says about this replica.
func (n *Node) continueRecovery(status *peerwire.PeerStatus, isFirstAnswer bool) {
	self := FindMember(n.directory.Membership(), n.options.Name)
	if self.GetIsSubscriber() {
		return // maybeBecomeSubscriber keeps the data.
	}
	if self != nil && !raftconfig.HasRaftID(self, n.identity.RaftId) && n.progress.last.Index > 0 {
		n.ReportDataLoss("membership version %d has replaced Raft ID %016x", n.directory.Membership().Version,
			n.identity.RaftId)
		return
	}
	// A removal discards the replica's own incarnation, which a peer reports until it has applied the removal too.
	if !n.hasAppliedOwnRemoval() && n.progress.last.Compare(logposition.GetLast(status)) < 0 {
		isSuperseded := n.detectSupersession(status.ReceiverIncarnation)
		if isSuperseded {
			return
		}
	}
	if n.IsCaughtUp() || status.EchoNonce != n.nonce {
		return
	}
	if isFirstAnswer {
		n.rejoin.RaiseMinTerm(status.Term)
	}
	if status.AdmissionIndex != 0 {
		// Without the term, the replica could acknowledge a primary that the admitting one has deposed.
		n.raiseTerm(status.Term)
		n.admit(logposition.Position{Index: status.AdmissionIndex})
	}
}

// hasAppliedOwnRemoval relies on the first configuration of a Raft ID, from the genesis or a snapshot, holding that ID.
func (n *Node) hasAppliedOwnRemoval() bool {
	c, raftID := &n.configuration, n.identity.RaftId
	return c.Membership != nil && !c.IsVoter(raftID) && !raftconfig.HasMember(c.Membership, n.options.Name, raftID)
}

func (n *Node) maybeProposeRejoin(requester *peer) {
	l, status := n.leadership, requester.Status
	if l == nil || !raftconfig.HasMember(n.configuration.Membership, requester.Name, requester.RaftID) {
		return
	}
	entry := &peerwire.Admission{Name: requester.Name, Nonce: status.Nonce}
	if status.Phase != peerwire.Phase_PHASE_UNINITIALIZED &&
		n.incarnations.IsNew(requester.RaftID, status.Nonce, status.DiskTrust) {
		// A requester that became verified without the entry would, after a restart, take it for that of a clone.
		if !status.RecordsIncarnations || !n.maySupersede(requester) {
			return
		}
		entry.RaftId = requester.RaftID
	} else if status.Phase != peerwire.Phase_PHASE_RECOVERING || l.rejoins[requester.Name].nonce == status.Nonce {
		return
	}
	l.getFollower(requester.RaftID).caughtUp = false
	isProposed := n.Propose(entrydata.EncodeAdmission(entry))
	if isProposed {
		l.rejoins[requester.Name] = rejoinRequest{nonce: status.Nonce}
		n.drainRaft() // The previous incarnation must not acknowledge the entry.
	}
}

// maySupersede reports whether the primary may stop counting the current incarnation of requester. A delayed status
// must not supersede a later start, and the other voters must be able to commit the entry.
func (n *Node) maySupersede(requester *peer) bool {
	return n.IsSentAfter(requester.Status, max(requester.StartSequence, n.leadership.startSequence)) &&
		n.configuration.Voters.HasQuorum(func(raftID uint64) bool {
			return raftID == n.identity.RaftId ||
				raftID != requester.RaftID && n.isAnswering(n.leadership.followers[raftID]) &&
					n.getCountedIncarnation(raftID) != recovery.NoIncarnation
		})
}

func (n *Node) applyRejoin(index uint64, data []byte) {
	var entry peerwire.Admission
	err := entry.UnmarshalVT(data)
	if err != nil || n.leadership == nil || n.leadership.rejoins[entry.Name].nonce != entry.Nonce {
		return
	}
	n.leadership.rejoins[entry.Name] = rejoinRequest{entry.Nonce, index}
	if entry.RaftId != 0 { // The new incarnation does not know the promises of the previous one.
		n.leadership.lease.voidRound = n.leadership.lease.latestRound
	}
	if requester := n.directory.GetPeer(entry.Name); requester != nil {
		n.sendStatus(requester, false)
	}
}

func (n *Node) getRejoinIndex(requester *peer) uint64 {
	if n.leadership == nil {
		return 0
	}
	if record := n.leadership.rejoins[requester.Name]; record.nonce == requester.Status.GetNonce() {
		return record.index
	}
	return 0
}
