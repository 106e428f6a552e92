package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Status returns the consensus fields of the replica's status.
func (n *Node) Status() *wire.ReplicaStatus {
	status := &wire.ReplicaStatus{
		Name: n.options.Name, Role: n.getRole(), Primary: n.Primary(), Term: n.progress.term,
		CommitIndex: n.progress.commitIndex, CellId: n.CellID(), Problem: n.describeProblem(),
	}
	if n.NeedsConfirmation() || n.describeFencedVoter() != "" {
		status.AddCondition(wire.ConditionSeverity_REFUSING, "disk_unconfirmed", "%s", status.Problem)
	}
	var duplicates []string
	for _, member := range n.directory.membership.GetMembers() {
		entry := &wire.MemberStatus{
			Name: member.Name, PeerAddress: member.PeerAddress, Voter: member.VoterId != 0 && member.LearnerId == 0, GatewayOnly: member.GatewayOnly,
		}
		status.Members = append(status.Members, entry)
		entry.LostData = status.Primary == "" && n.hasLostData(member)
		entry.NewPeerAddress = n.findNewAddress(member)
		if peerStatus := n.getCurrentStatus(n.directory.peerByName[member.Name]); peerStatus != nil && status.Primary == "" {
			entry.Answers = peerStatus.Phase != peerwire.Phase_PHASE_UNINITIALIZED
		}
		if n.leadership == nil {
			continue
		}
		raftID := member.VoterId
		if !entry.Voter {
			raftID = member.LearnerId
		}
		entry.Reachable = n.isReachable(raftID) || n.getCurrentStatus(n.directory.peerByName[member.Name]).GetExpectsReply()
		entry.CaughtUp = n.isDependable(raftID) || n.isHealthy(raftID) && n.now-n.leadership.times.Elected < maxReplicationDelay
		if other := n.findUnaddressedMessage(member); other != nil && n.isReachable(raftID) {
			duplicates = append(duplicates, fmt.Sprintf("%s at %s", member.Name, other.Status.PeerAddress))
		}
		if known := n.leadership.followers[raftID]; known != nil && known.match != 0 {
			entry.LagEntries = n.progress.commitIndex - min(known.match, n.progress.commitIndex)
		}
	}
	if len(duplicates) > 0 {
		status.AddCondition(wire.ConditionSeverity_WARNING, "duplicate_process", "stop the process that runs as %s, since that member answers at another address",
			strings.Join(duplicates, ", "))
	}
	return status
}

// hasLostData reports whether member runs under a Raft ID that the membership lacks, as it does on an empty disk.
func (n *Node) hasLostData(member *peerwire.Member) bool {
	if member.Name == n.options.Name {
		return !hasRaftID(member, n.identity.RaftId)
	}
	source := n.directory.peerByName[member.Name]
	if other := n.findUnaddressedMessage(member); other != nil && !n.hasRecentStatus(source) {
		return !hasRaftID(member, other.FromId)
	}
	return n.hasRecentStatus(source) && !hasRaftID(member, source.statusRaftID)
}

// findUnaddressedMessage returns a recent status from a process that has the name of member and gets none of its messages, or nil.
func (n *Node) findUnaddressedMessage(member *peerwire.Member) *peerwire.PeerMessage {
	source := n.directory.peerByName[member.Name]
	if source == nil || source.unaddressed == nil || !n.isRecent(source.unaddressedAt) ||
		source.unaddressed.Status.Nonce == source.status.GetNonce() || source.unaddressed.Status.PeerAddress == member.PeerAddress {
		return nil
	}
	return source.unaddressed
}

// findNewAddress returns the address that member reports, if it differs from the one at which member receives nothing.
func (n *Node) findNewAddress(member *peerwire.Member) string {
	source := n.directory.peerByName[member.Name]
	if other := n.findUnaddressedMessage(member); other != nil && !n.hasRecentStatus(source) {
		return other.Status.PeerAddress
	}
	if !n.hasRecentStatus(source) || source.status.EchoNonce != 0 || source.status.PeerAddress == member.PeerAddress {
		return ""
	}
	return source.status.PeerAddress
}

// ElectionTimes returns the timing of the election that made this replica the primary.
func (n *Node) ElectionTimes() ElectionTimes { return n.leadership.times }

// GetMajorityValue returns the highest value that a quorum of voters has reached.
func (n *Node) GetMajorityValue(getValue func(raftID uint64, isSelf bool) uint64) uint64 {
	return n.configuration.voters.getMajorityValue(func(raftID uint64) uint64 {
		return getValue(raftID, raftID == n.identity.RaftId)
	})
}

func (n *Node) getRole() string {
	switch {
	case n.recovery.phase == peerwire.Phase_PHASE_UNINITIALIZED:
		return wire.RoleUninitialized
	case n.leadership != nil && n.leadership.hasCommitted:
		return wire.RolePrimary
	case n.IsCaughtUp() && n.configuration.isVoter(n.identity.RaftId):
		return wire.RoleBackup
	case n.IsCaughtUp() && n.configuration.isGatewayOnly(n.identity.RaftId):
		return wire.RoleGatewayOnly
	default:
		return wire.RoleRecovering
	}
}

// describeProblem returns why the replica is not a caught-up voter or gateway-only member with a primary, or "".
func (n *Node) describeProblem() string {
	switch {
	case n.recovery.phase == peerwire.Phase_PHASE_UNINITIALIZED:
		return n.describeMissingCell()
	case n.directory.membership != nil && FindMember(n.directory.membership, n.options.Name) == nil:
		return "the replica was removed from the cell: stop it, or run `lockcell member add`"
	case n.isDiskStalled():
		return wire.DiskStalledText
	case n.leadership != nil && n.Primary() == "":
		return "no majority answers this primary"
	case n.progress.last.index == 0:
		return "the replica has no data and waits for a snapshot from a primary" + n.describePeers()
	case n.NeedsConfirmation():
		return n.describeConfirmationNeed()
	case n.describeFencedVoter() != "":
		return n.describeFencedVoter()
	case !n.hasPrimary() && n.getDiskTrust() >= peerwire.DiskTrust_DISK_COPIED:
		return "no primary; " + n.describeDisk() + n.describePeers()
	case n.recovery.phase == peerwire.Phase_PHASE_RECOVERING:
		return "no primary has admitted the replica since it started" + n.describePeers()
	case !n.hasPrimary():
		return "no primary" + n.describePeers()
	case n.getRole() == wire.RoleGatewayOnly:
		return ""
	case !n.IsCaughtUp() || !n.configuration.isVoter(n.identity.RaftId):
		return "the replica is catching up"
	case n.configuration.isJoint() && !slices.Contains(n.configuration.raft.VotersOutgoing, n.identity.RaftId):
		// The cell still needs a majority of the outgoing voters, so it cannot yet lose the next disk.
		return "the replica is replacing its previous voter"
	default:
		return ""
	}
}

func (n *Node) describeMissingCell() string {
	silentPeers := n.describePeers()
	if slices.ContainsFunc(n.directory.peers, n.reportsMembershipWithoutSelf) {
		return "the replica belongs to no cell: it was removed from that of its peers, or never added. Stop it, or run `lockcell member add`"
	}
	if problem := n.describeInitializationRefusal(); problem != "" {
		return "the replica belongs to no cell" + silentPeers + "; " + problem
	}
	if silentPeers == "" {
		return "the replica belongs to no cell: run `lockcell init` to form one, or `lockcell member add` to join one"
	}
	return "the replica belongs to no cell" + silentPeers + ". For a new cell, start them and run `lockcell init`. " +
		"If they are a running cell, give it this replica's address with `lockcell member add` or `lockcell member replace`"
}

func (n *Node) reportsMembershipWithoutSelf(source *peer) bool {
	membership := n.getCurrentStatus(source).GetMembership()
	return FindMember(membership, source.name) != nil && FindMember(membership, n.options.Name) == nil
}

// describePeers names the peers that do not answer this replica's status, except gateway-only members.
func (n *Node) describePeers() string {
	var description strings.Builder
	for _, known := range n.directory.peers {
		if known.foreignCellID != 0 {
			fmt.Fprintf(&description, "; %s (%s) belongs to another cell", known.name, known.address)
		} else if n.getCurrentStatus(known) == nil && !known.isGatewayOnly {
			fmt.Fprintf(&description, "; %s (%s) %s", known.name, known.address, wire.SilentPeerText)
		}
	}
	return description.String()
}
