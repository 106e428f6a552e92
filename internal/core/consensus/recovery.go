package consensus

import (
	"time"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// recovery is the state of admission. A replica whose disk was rolled back has forgotten votes and
// acknowledged entries, and cannot always tell. After every start it therefore stays out of consensus
// until an entry that was proposed after its start commits without it: that entry follows everything
// it ever acknowledged, and outdates every candidate for which it ever voted. It votes once it
// holds that entry. The one exception is a cold start; see electorate.
type recovery struct {
	phase peerwire.Phase
	// diskTrust applies until the replica has caught up.
	diskTrust peerwire.DiskTrust
	// absentVoterDeadline ends the wait for voters that have not answered this start.
	absentVoterDeadline time.Duration
	// target is what must be delivered to catch up: the admission entry's index, or any entry of the
	// term of a cold start.
	target logPosition
	// delivered is the last entry delivered in this start.
	delivered     logPosition
	caughtUpIndex uint64
	// coldStartTerm is the latest term in which this start voted or campaigned before it caught up.
	coldStartTerm uint64
	// voteFloor is the highest term that any peer had when it first answered this start. An earlier
	// start may have voted in any term up to it.
	voteFloor uint64
}

// admission is the primary's record of one peer's latest request.
type admission struct {
	nonce uint64
	index uint64 // 0 until the entry has committed
}

// IsCaughtUp reports whether the replica may vote and serve local reads.
func (n *Node) IsCaughtUp() bool { return n.recovery.phase == peerwire.Phase_PHASE_CAUGHT_UP }

// IsAdmissionCommitted reports whether the cell has committed an admission entry for this start.
func (n *Node) IsAdmissionCommitted() bool { return n.recovery.target.index != 0 }

// IsRecoveryDurable reports whether the disk has caught up too, so that the next start may trust it.
func (n *Node) IsRecoveryDurable() bool {
	return n.IsCaughtUp() && n.progress.appliedIndex >= n.recovery.caughtUpIndex
}

func (n *Node) getDiskTrust() peerwire.DiskTrust {
	if n.IsCaughtUp() {
		return peerwire.DiskTrust_DISK_VERIFIED
	}
	return n.recovery.diskTrust
}

// acceptsTerm reports whether the replica may step a message of the primary of term. The first such
// message from the winner of a cold start admits its voters.
func (n *Node) acceptsTerm(term uint64) bool {
	if term == n.recovery.coldStartTerm && term != 0 {
		n.admit(logPosition{term: term})
	}
	return n.recovery.phase >= peerwire.Phase_PHASE_ADMITTED
}

func (n *Node) admit(target logPosition) {
	if n.recovery.phase == peerwire.Phase_PHASE_RECOVERING {
		n.recovery.phase, n.recovery.target = peerwire.Phase_PHASE_ADMITTED, target
		n.options.Logger.Info("admitted", "cold_start", target.term != 0, "last_index", n.progress.last.index)
		n.maybeFinishRecovery(n.recovery.delivered)
	}
}

func (n *Node) maybeFinishRecovery(delivered logPosition) {
	n.recovery.delivered = delivered
	target := n.recovery.target
	if n.recovery.phase == peerwire.Phase_PHASE_ADMITTED && delivered.term >= target.term && delivered.index >= target.index && n.isOwnIncarnationDelivered() {
		n.recovery.phase, n.recovery.caughtUpIndex = peerwire.Phase_PHASE_CAUGHT_UP, delivered.index
		n.options.Logger.Info("caught up", "index", delivered.index)
	}
}

// continueRecovery processes what a peer's status says about this replica.
func (n *Node) continueRecovery(status *peerwire.PeerStatus, isFirstAnswer bool) {
	self := FindMember(n.directory.membership, n.options.Name)
	if self != nil && !hasRaftID(self, n.identity.RaftId) && n.progress.last.index > 0 {
		n.ReportDataLoss("membership version %d has replaced Raft ID %016x", n.directory.membership.Version, n.identity.RaftId)
		return
	}
	// A removal discards the replica's own incarnation, which a peer reports until it has applied the removal too.
	if !n.hasAppliedOwnRemoval() &&
		n.progress.last.compare(logPosition{status.LastTerm, status.LastIndex}) < 0 && n.detectSupersession(status.ReceiverIncarnation) {
		return
	}
	if n.IsCaughtUp() || status.EchoNonce != n.nonce {
		return
	}
	n.incarnations.areRecordedByPeer = n.incarnations.areRecordedByPeer || status.RecordsIncarnations
	if isFirstAnswer {
		n.recovery.voteFloor = max(n.recovery.voteFloor, status.Term)
	}
	if status.AdmissionIndex != 0 {
		// Without the term, the replica could acknowledge a primary that the admitting one has deposed.
		n.raiseTerm(status.Term)
		n.admit(logPosition{index: status.AdmissionIndex})
	}
}

// hasAppliedOwnRemoval relies on the first configuration of a Raft ID, from the genesis or a snapshot, holding that ID.
func (n *Node) hasAppliedOwnRemoval() bool {
	c, raftID := &n.configuration, n.identity.RaftId
	return c.membership != nil && !c.isVoter(raftID) && !hasRaftID(FindMember(c.membership, n.options.Name), raftID)
}

func (n *Node) maybeProposeAdmission(requester *peer) {
	l, status := n.leadership, requester.status
	if l == nil || !hasRaftID(FindMember(n.configuration.membership, requester.name), requester.raftID) {
		return
	}
	entry := &peerwire.Admission{Name: requester.name, Nonce: status.Nonce}
	if status.Phase != peerwire.Phase_PHASE_UNINITIALIZED && n.isNewIncarnation(requester.raftID, status.Nonce, status.DiskTrust) {
		// A requester that became verified without the entry would, after a restart, take it for that of a clone.
		if !status.RecordsIncarnations || !n.maySupersede(requester) {
			return
		}
		entry.RaftId = requester.raftID
	} else if status.Phase != peerwire.Phase_PHASE_RECOVERING || l.admissions[requester.name].nonce == status.Nonce {
		return
	}
	l.getFollower(requester.raftID).caughtUp = false
	if n.Propose(encodeAdmission(entry)) {
		l.admissions[requester.name] = admission{nonce: status.Nonce}
		n.drainRaft() // The previous incarnation must not acknowledge the entry.
	}
}

// maySupersede reports whether the primary may stop counting the current incarnation of requester. A delayed status
// must not supersede a later start, and the other voters must be able to commit the entry.
func (n *Node) maySupersede(requester *peer) bool {
	return n.IsSentAfter(requester.status, max(requester.startSequence, n.leadership.startSequence)) &&
		n.configuration.voters.getSurplus(func(raftID uint64) bool {
			return raftID == n.identity.RaftId ||
				raftID != requester.raftID && n.isAnswering(n.leadership.followers[raftID]) && n.getCountedIncarnation(raftID) != noIncarnation
		}) >= 0
}

func (n *Node) applyAdmission(index uint64, data []byte) {
	var entry peerwire.Admission
	if n.leadership == nil || entry.UnmarshalVT(data) != nil || n.leadership.admissions[entry.Name].nonce != entry.Nonce {
		return
	}
	n.leadership.admissions[entry.Name] = admission{entry.Nonce, index}
	if entry.RaftId != 0 { // The new incarnation does not know the promises of the previous one.
		n.leadership.lease.voidRound = n.leadership.lease.latestRound
	}
	if requester := n.directory.peerByName[entry.Name]; requester != nil {
		n.sendStatus(requester, false)
	}
}

func (n *Node) getAdmissionIndex(requester *peer) uint64 {
	if n.leadership == nil {
		return 0
	}
	if record := n.leadership.admissions[requester.name]; record.nonce == requester.status.GetNonce() {
		return record.index
	}
	return 0
}
