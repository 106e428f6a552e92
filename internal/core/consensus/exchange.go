package consensus

import (
	"time"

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
	last               logPosition // zero unless electing
}

func (n *Node) isSettled() bool {
	return n.recovery.phase == peerwire.Phase_PHASE_CAUGHT_UP && n.hasPrimary()
}

func (n *Node) getStatusInterval() time.Duration {
	return statusInterval * time.Duration(1+2*(n.directory.votingPeerCount/statusScaleMembers))
}

func (n *Node) maybeBroadcastStatus() {
	summary := statusSummary{phase: n.recovery.phase, electing: n.isElecting()}
	if summary.electing {
		summary.last, summary.declines = n.progress.last, n.declinesCandidacy()
	}
	isDue := !n.isSettled() && n.now >= n.exchange.nextBroadcast
	if n.stopReason != nil || !isDue && summary == n.exchange.lastSummary {
		return
	}
	n.exchange.lastSummary = summary
	n.maybeStartRoundTripProbe()
	n.exchange.nextBroadcast = n.now + n.getStatusInterval()
	// The status interval does not grow with the gateway-only members, so they must not broadcast to each other.
	isGatewayOnly := n.configuration.isGatewayOnly(n.identity.RaftId)
	for _, receiver := range n.directory.peers {
		if !isGatewayOnly || !receiver.isGatewayOnly {
			n.sendStatus(receiver, !n.isSettled())
		}
	}
}

func (n *Node) sendStatus(receiver *peer, expectsReply bool) {
	n.exchange.sequence++
	status := &peerwire.PeerStatus{
		Nonce: n.nonce, Sequence: n.exchange.sequence, EchoNonce: receiver.status.GetNonce(), EchoSequence: receiver.status.GetSequence(),
		ExpectsReply: expectsReply, PeerAddress: n.options.Peers[n.options.Name],
		Phase: n.recovery.phase, Term: n.progress.term, LastIndex: n.progress.last.index, LastTerm: n.progress.last.term,
		CommitIndex: n.CommitIndex(), DiskStalled: n.isDiskStalled(),
		Electing: n.isElecting(), DiskTrust: n.getDiskTrust(), DeclinesCandidacy: n.declinesCandidacy(),
		Lagging: n.IsLagging(), ConnectionCount: n.election.connectionCount, WriteLatencyNs: int64(n.progress.writeLatency),
		AdmissionIndex: n.getAdmissionIndex(receiver), ReceiverIncarnation: n.findIncarnation(receiver.raftID), RecordsIncarnations: n.recordsIncarnations(),
		MembershipVersion: n.directory.membership.GetVersion(),
		BootstrapChecksum: n.bootstrapChecksum, ReplacesMember: n.replacesMember, SupportedStateFormat: wire.StateFormatVersion,
		EarlierCounterOffset: n.earlierCounterOffset,
	}
	// A silent receiver may be answering to an address that a change has replaced.
	if receiver.status != nil && receiver.status.MembershipVersion < status.MembershipVersion || !n.hasRecentStatus(receiver) && status.MembershipVersion > 1 {
		status.Membership, status.ColdStarts = n.directory.membership, n.configuration.coldStarts
	}
	// A removed member can outlive its cell.
	if receiver.status != nil && receiver.status.Phase == peerwire.Phase_PHASE_UNINITIALIZED && FindMember(n.directory.membership, n.options.Name) != nil {
		status.Genesis = n.identity.Genesis
	}
	n.send(receiver, &peerwire.PeerMessage{Status: status})
}

func (n *Node) receiveStatus(name string, message *peerwire.PeerMessage) {
	status, sender := message.Status, n.directory.peerByName[name]
	if message.CellId != 0 && n.CellID() != 0 && message.CellId != n.CellID() {
		if sender != nil && sender.foreignCellID != message.CellId {
			sender.foreignCellID = message.CellId
			n.options.Logger.Error("a peer belongs to another cell", "peer", name)
		}
		return
	}
	if sender == nil {
		if sender = n.addPeer(name, status.PeerAddress); sender == nil {
			return
		}
	}
	isNewStart := status.Nonce != sender.status.GetNonce()
	if n.isUnaddressed(sender, status) {
		n.receiveUnaddressedStatus(sender, message)
		return
	}
	n.RecordActivity()
	if !isNewStart && status.Sequence <= sender.status.GetSequence() {
		return
	}
	if isNewStart {
		sender.startSequence = n.exchange.sequence
	}
	isFirstAnswer := status.EchoNonce == n.nonce && (isNewStart || sender.status.EchoNonce != n.nonce)
	sender.raftID, sender.foreignCellID = message.FromId, 0
	sender.status, sender.statusRaftID, sender.statusAt = status, message.FromId, n.now
	if status.EchoNonce == n.nonce && !status.DiskStalled {
		sender.reportedLog = reportedLog{message.FromId, logPosition{status.LastTerm, status.LastIndex}, n.now}
		if status.DiskTrust == peerwire.DiskTrust_DISK_OUTDATED {
			sender.reportedLog.last = logPosition{} // It cannot campaign, so no election may wait for its log.
		}
	}
	sender.expiresAt = n.now + nonMemberLifetime

	if n.recovery.phase == peerwire.Phase_PHASE_UNINITIALIZED {
		n.maybeAdoptGenesis(sender)
	} else if !n.detectStatusConflict(status) {
		n.learnMembership(status.Membership)
		n.maybeCommitReportedMembership(status.Term)
		n.continueRecovery(status, isFirstAnswer)
		n.maybeProposeAdmission(sender)
		n.maybeFinishRoundTripProbe()
	}
	// An unsettled replica's own broadcasts serve as its replies.
	if n.stopReason == nil && (isNewStart || status.ExpectsReply && n.isSettled()) {
		n.sendStatus(sender, false)
	}
}

// isUnaddressed reports whether status is from a process that has another address than sender, and has not shown that
// it receives the messages for sender. It has moved or was replaced, and must not displace the process at that address.
func (n *Node) isUnaddressed(sender *peer, status *peerwire.PeerStatus) bool {
	return sender.status != nil && sender.status.PeerAddress == sender.address && status.PeerAddress != sender.address &&
		!n.IsSentAfter(status, sender.startSequence)
}

func (n *Node) receiveUnaddressedStatus(sender *peer, message *peerwire.PeerMessage) {
	isNewStart := message.Status.Nonce != sender.unaddressed.GetStatus().GetNonce()
	sender.unaddressed, sender.unaddressedAt = message, n.now
	if n.recovery.phase != peerwire.Phase_PHASE_UNINITIALIZED && !n.detectStatusConflict(message.Status) {
		n.learnMembership(message.Status.Membership)
	}
	if isNewStart || message.Status.ExpectsReply && n.isSettled() {
		n.sendStatus(sender, false) // Both addresses can reach one process.
	}
}

func (n *Node) hasRecentStatus(source *peer) bool {
	return source != nil && source.status != nil && n.isRecent(source.statusAt)
}

func (n *Node) isRecent(receivedAt time.Duration) bool {
	return n.now-receivedAt <= statusLifetimeIntervals*n.getStatusInterval()
}

// getCurrentStatus returns the status of source if it is recent and was sent after this start, or nil.
func (n *Node) getCurrentStatus(source *peer) *peerwire.PeerStatus {
	if !n.hasRecentStatus(source) || source.status.EchoNonce != n.nonce {
		return nil
	}
	if source.statusRaftID != source.raftID {
		return nil // One of the two messages is a delayed one from an erased data directory.
	}
	return source.status
}
