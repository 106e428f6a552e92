package consensus

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/generation"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// exchange schedules PeerStatus messages. A replica broadcasts one whenever its summary changes, and
// periodically while it is unsettled. A cell in which all are settled sends none.
type exchange struct {
	sequence      uint64
	nextBroadcast time.Duration
	lastSummary   statusSummary
	// nextSuffixRequest is the earliest time of the next request of maybeRequestOwnLogSuffixes.
	nextSuffixRequest time.Duration
}

// statusSummary holds the fields whose change peers must learn at once.
type statusSummary struct {
	phase              peerwire.Phase
	electing, declines bool
	last               logposition.Position // zero unless electing
}

func (n *Node) isSettled() bool {
	return n.IsCaughtUp() && n.hasPrimary()
}

func (n *Node) maybeBroadcastStatus() {
	summary := statusSummary{phase: n.rejoin.Phase(), electing: n.isElecting()}
	if summary.electing {
		summary.last, summary.declines = n.progress.last, n.declinesCandidacy()
	}
	isDue := !n.isSettled() && n.now >= n.exchange.nextBroadcast
	if n.stopReason != nil || !isDue && summary == n.exchange.lastSummary {
		return
	}
	n.exchange.lastSummary = summary
	n.maybeStartPing()
	n.exchange.nextBroadcast = n.now + n.directory.GetStatusInterval()
	// The status interval does not grow with the gateway-only members, so they must not broadcast to each other.
	isGatewayOnly := n.configuration.IsGatewayOnly(n.identity.RaftId)
	for _, receiver := range n.directory.Peers() {
		// A subscriber ignores statuses. A process that does not know that role yet sends its own.
		isSubscribing := receiver.IsSubscriber && !n.directory.HasRecentStatus(receiver)
		if !isSubscribing && (!isGatewayOnly || !receiver.IsGatewayOnly) {
			n.sendStatus(receiver, !n.isSettled())
		}
	}
}

func (n *Node) sendStatus(receiver *peer, expectsReply bool) {
	n.exchange.sequence++
	status := &peerwire.PeerStatus{
		Nonce: n.nonce, Sequence: n.exchange.sequence, ExpectsReply: expectsReply,
		EchoNonce: receiver.Status.GetNonce(), EchoSequence: receiver.Status.GetSequence(),
		PeerAddress: n.options.Peers[n.options.Name], MembershipVersion: n.directory.Membership().GetVersion(),
		Phase: n.rejoin.Phase(), Term: n.progress.term, CommitIndex: n.CommitIndex(),
		LastIndex: n.progress.last.Index, LastTerm: n.progress.last.Term,
		DiskStalled: n.isDiskStalled(), WriteLatencyNs: int64(n.progress.writeLatency),
		Electing: n.isElecting(), DiskTrust: n.rejoin.GetDiskTrust(), DeclinesCandidacy: n.declinesCandidacy(),
		Lagging: n.IsLagging(), ConnectionCount: n.election.connectionCount, StateFaultCount: n.election.stateFaultCount,
		PrimaryPriority: n.options.PrimaryPriority, FasterVoterCount: n.location.survey.FasterVoterCount,
		LatencyNs:      int64(n.location.survey.GetSteadyLatency()),
		AdmissionIndex: n.getRejoinIndex(receiver), RecordsIncarnations: true,
		ReceiverIncarnation: n.incarnations.FindLatest(receiver.RaftID), SupportedStateFormat: wire.StateFormatVersion,
		BootstrapChecksum: n.founder.Checksum(), ReplacesMember: n.founder.ReplacesMember(),
		MaxCounterOffset: n.founder.MaxGeneration() * generation.Step,
	}
	// A silent receiver may be answering to an address that a change has replaced.
	if receiver.Status != nil && receiver.Status.MembershipVersion < status.MembershipVersion ||
		!n.directory.HasRecentStatus(receiver) && status.MembershipVersion > 1 {
		status.Membership, status.ColdStarts = n.directory.Membership(), n.configuration.ColdStarts
	}
	// A removed member can outlive its cell.
	if receiver.Status != nil && receiver.Status.Phase == peerwire.Phase_PHASE_UNINITIALIZED &&
		FindMember(n.directory.Membership(), n.options.Name) != nil {
		status.Genesis = n.identity.Genesis
	}
	n.send(receiver, &peerwire.PeerMessage{Status: status})
}

func (n *Node) receiveStatus(name string, message *peerwire.PeerMessage) {
	status, sender := message.Status, n.directory.GetPeer(name)
	if message.CellId != 0 && n.CellID() != 0 && message.CellId != n.CellID() {
		if sender == nil {
			return
		}
		hasChanged := n.directory.RecordForeignStatus(sender, message.CellId)
		if hasChanged {
			n.options.Logger.Error("a peer belongs to another cell", "peer", name)
		}
		return
	}
	if sender == nil {
		sender = n.directory.AddPeer(name, status.PeerAddress)
	}
	if sender == nil {
		return
	}
	isNewStart := status.Nonce != sender.Status.GetNonce()
	if n.directory.IsUnaddressed(sender, status) {
		n.receiveUnaddressedStatus(sender, message)
		return
	}
	n.RecordActivity()
	if !isNewStart && status.Sequence <= sender.Status.GetSequence() {
		return
	}
	isFirstAnswer := status.EchoNonce == n.nonce && (isNewStart || sender.Status.EchoNonce != n.nonce)
	n.directory.RecordStatus(sender, message, n.exchange.sequence)

	if n.rejoin.IsUninitialized() {
		n.maybeAdoptGenesis(sender)
	} else {
		n.receiveMemberStatus(sender, isFirstAnswer)
	}
	// An unsettled replica's own broadcasts serve as its replies.
	if n.stopReason == nil && (isNewStart || status.ExpectsReply && n.isSettled()) {
		n.sendStatus(sender, false)
	}
}

// receiveMemberStatus processes the new status of sender on a replica that belongs to a cell.
func (n *Node) receiveMemberStatus(sender *peer, isFirstAnswer bool) {
	status := sender.Status
	hasConflict := n.detectStatusConflict(status)
	if hasConflict {
		return
	}
	// A candidate's status has no entry of its term yet.
	if sender == n.following.primary && status.Electing && status.LastTerm == n.progress.term {
		n.suspectPrimary("stepped down")
	}
	n.learnMembership(status.Membership)
	n.maybeCommitReportedMembership(status.Term)
	n.continueRecovery(status, isFirstAnswer)
	n.maybeProposeRejoin(sender)
	n.maybeFinishPing()
}

func (n *Node) receiveUnaddressedStatus(sender *peer, message *peerwire.PeerMessage) {
	isNewStart := n.directory.RecordUnaddressedStatus(sender, message)
	if !n.rejoin.IsUninitialized() {
		hasConflict := n.detectStatusConflict(message.Status)
		if !hasConflict {
			n.learnMembership(message.Status.Membership)
		}
	}
	if isNewStart || message.Status.ExpectsReply && n.isSettled() {
		n.sendStatus(sender, false) // Both addresses can reach one process.
	}
}
