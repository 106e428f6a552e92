package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// RemovedText is the problem of a member that an operator has removed.
const RemovedText = "the replica was removed from the cell: stop it, or run `lockcell member add`"

// Status returns the consensus fields of the replica's status.
func (n *Node) Status() *wire.ReplicaStatus {
	status := &wire.ReplicaStatus{
		Name: n.options.Name, Role: n.getRole(), Primary: n.Primary(), Term: n.progress.term,
		CommitIndex: n.progress.commitIndex, CellId: n.CellID(), Problem: n.describeProblem(), Moves: n.listMoves(),
	}
	if n.NeedsConfirmation() || n.describeSupersededVoter() != "" {
		status.AddCondition(wire.ConditionSeverity_REFUSING, "disk_unconfirmed", "%s", status.Problem)
	}
	var duplicates []string
	for _, member := range n.directory.Membership().GetMembers() {
		entry := &wire.MemberStatus{
			Name: member.Name, PeerAddress: member.PeerAddress, Voter: member.VoterId != 0 && member.LearnerId == 0, GatewayOnly: member.GatewayOnly,
		}
		status.Members = append(status.Members, entry)
		entry.LostData = status.Primary == "" && n.hasLostData(member)
		entry.NewPeerAddress = n.directory.FindNewAddress(member)
		peerStatus := n.directory.GetCurrentStatus(n.directory.GetPeer(member.Name))
		if peerStatus != nil && status.Primary == "" {
			entry.Answers = peerStatus.Phase != peerwire.Phase_PHASE_UNINITIALIZED
		}
		if n.leadership == nil {
			continue
		}
		if member.IsSubscriber {
			report := n.findMemberReport(member.Name)
			entry.Reachable = report != nil || peerStatus.GetExpectsReply()
			entry.CaughtUp, entry.LagEntries = report.GetIsReady(), report.GetLagEntries()
			continue
		}
		raftID := member.VoterId
		if !entry.Voter {
			raftID = member.LearnerId
		}
		entry.Reachable = n.isReachable(raftID) ||
			n.directory.GetCurrentStatus(n.directory.GetPeer(member.Name)).GetExpectsReply()
		entry.CaughtUp = n.isDependable(raftID) || n.isHealthy(raftID) && n.now-n.leadership.times.Elected < maxReplicationDelay
		if other := n.directory.FindUnaddressedMessage(member); other != nil && n.isReachable(raftID) {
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

// listMoves says why this replica is the primary, if it is.
func (n *Node) listMoves() []*wire.Move {
	if n.leadership == nil {
		return nil
	}
	ageMs := uint64((n.now - n.leadership.times.Elected).Milliseconds())
	return []*wire.Move{{AgeMs: ageMs, Reason: cmp.Or(n.leadership.reason, "was elected the primary")}}
}

// hasLostData reports whether member runs under a Raft ID that the membership lacks, as it does on an empty disk.
func (n *Node) hasLostData(member *peerwire.Member) bool {
	if member.Name == n.options.Name {
		return !raftconfig.HasRaftID(member, n.identity.RaftId)
	}
	return n.directory.HasLostData(member)
}

// ElectionTimes returns the timing of the election that made this replica the primary.
func (n *Node) ElectionTimes() ElectionTimes { return n.leadership.times }

// GetMajorityValue returns the highest value that a quorum of voters has reached.
func (n *Node) GetMajorityValue(getValue func(raftID uint64, isSelf bool) uint64) uint64 {
	return n.configuration.Voters.GetMajorityValue(func(raftID uint64) uint64 {
		return getValue(raftID, raftID == n.identity.RaftId)
	})
}

func (n *Node) getRole() string {
	switch {
	case n.rejoin.IsUninitialized():
		return wire.RoleUninitialized
	case n.leadership != nil && n.leadership.hasCommitted:
		return wire.RolePrimary
	case n.IsCaughtUp() && n.configuration.IsVoter(n.identity.RaftId):
		return wire.RoleBackup
	case n.IsCaughtUp() && n.configuration.IsGatewayOnly(n.identity.RaftId):
		return wire.RoleGatewayOnly
	default:
		return wire.RoleRecovering
	}
}

// describeProblem returns why the replica is not a caught-up voter or gateway-only member with a primary, or "".
func (n *Node) describeProblem() string {
	switch {
	case n.rejoin.IsUninitialized():
		return n.describeMissingCell()
	case n.directory.Membership() != nil && FindMember(n.directory.Membership(), n.options.Name) == nil:
		return RemovedText
	case n.isDiskStalled():
		return wire.DiskStalledText
	case n.leadership != nil && n.Primary() == "":
		return "no majority answers this primary"
	case n.progress.last.Index == 0:
		return "the replica has no data and waits for a snapshot from a primary" + n.directory.DescribeSilentPeers()
	case n.NeedsConfirmation():
		return n.describeConfirmationNeed()
	case n.describeSupersededVoter() != "":
		return n.describeSupersededVoter()
	case !n.hasPrimary() && n.rejoin.GetDiskTrust() >= peerwire.DiskTrust_DISK_COPIED:
		return "no primary; " + n.rejoin.DescribeDisk() + n.directory.DescribeSilentPeers()
	case n.rejoin.Phase() == peerwire.Phase_PHASE_RECOVERING:
		return "no primary has admitted the replica since it started" + n.directory.DescribeSilentPeers()
	case !n.hasPrimary():
		return "no primary" + n.directory.DescribeSilentPeers()
	case n.getRole() == wire.RoleGatewayOnly:
		return ""
	case !n.IsCaughtUp() || !n.configuration.IsVoter(n.identity.RaftId):
		return "the replica is catching up"
	case n.configuration.IsJoint() && !slices.Contains(n.configuration.Raft.VotersOutgoing, n.identity.RaftId):
		// The cell still needs a majority of the outgoing voters, so it cannot yet lose the next disk.
		return "the replica is replacing its previous voter"
	default:
		return ""
	}
}

func (n *Node) describeMissingCell() string {
	silentPeers := n.directory.DescribeSilentPeers()
	if n.directory.HasPeerThatExcludesSelf() {
		return "the replica belongs to no cell: it was removed from that of its peers, or never added. Stop it, or run `lockcell member add`"
	}
	if problem := n.founder.DescribeRefusal(); problem != "" {
		return "the replica belongs to no cell" + silentPeers + "; " + problem
	}
	if silentPeers == "" {
		return "the replica belongs to no cell: run `lockcell init` to form one, or `lockcell member add` to join one"
	}
	return "the replica belongs to no cell" + silentPeers + ". For a new cell, start them and run `lockcell init`. " +
		"If they are a running cell, give it this replica's address with `lockcell member add` or `lockcell member replace`"
}
