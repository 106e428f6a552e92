package consensus

import (
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// canChangeConfiguration reports whether the library would accept a change, which it otherwise
// turns into an empty entry without an error.
func (n *Node) canChangeConfiguration() bool {
	l := n.leadership
	appliedTerm, _ := n.log.Term(n.progress.appliedIndex)
	return !l.changingConfiguration && appliedTerm == n.progress.term &&
		n.progress.appliedIndex >= n.configuration.Index
}

// repairMembership takes the next step, if any, that brings the Raft configuration in line with the
// replicas that are running: a member with an empty directory becomes a learner under its new Raft
// ID, and a learner that has caught up replaces the member's old voter, unless the member is gateway-only.
func (n *Node) repairMembership() {
	if !n.canChangeConfiguration() {
		return
	}
	if n.configuration.IsJoint() {
		n.proposeConfiguration(n.configuration.Membership.Members)
		return
	}
	if n.leadership.needsCommitRecord {
		// Replicas sync the commit index only with an entry. Without one, they would return from a power
		// loss to the previous configuration, which still counts the voter that was replaced.
		n.Propose(nil)
	}
	for _, member := range n.configuration.Membership.Members {
		if !n.leadership.changingConfiguration {
			n.repairMember(member)
		}
	}
}

func (n *Node) repairMember(member *peerwire.Member) {
	running := n.directory.GetPeer(member.Name)
	status := n.directory.GetCurrentStatus(running)
	updated := &peerwire.Member{Name: member.Name, PeerAddress: member.PeerAddress, VoterId: member.VoterId, GatewayOnly: member.GatewayOnly}
	switch {
	case member.IsSubscriber:
	case member.GatewayOnly && n.permitsSubscribers:
		n.maybeConvertMember(member)
	case status.GetPhase() != peerwire.Phase_PHASE_UNINITIALIZED && status.LastIndex == 0 &&
		!raftconfig.HasRaftID(member, running.RaftID):
		if status.EchoSequence <= running.StartSequence {
			return // A delayed status of an erased start would displace the learner that succeeded it.
		}
		// The replica can be admitted already, if a delayed message of its old voter has removed its learner.
		n.options.Logger.Info("adding an empty replica as a learner", "peer", member.Name)
		updated.LearnerId = running.RaftID
		n.proposeMember(updated, newChange(raftpb.ConfChangeRemoveNode, member.LearnerId),
			newChange(raftpb.ConfChangeAddLearnerNode, running.RaftID))
	case member.LearnerId == 0 || member.GatewayOnly:
	case n.isDependable(member.LearnerId) && n.hasAnsweredAfter(member.LearnerId, n.leadership.lease.voidRound) && member.VoterId != n.identity.RaftId:
		n.options.Logger.Info("promoting a learner", "peer", member.Name)
		updated.VoterId = member.LearnerId
		n.proposeMember(updated, newChange(raftpb.ConfChangeRemoveNode, member.VoterId),
			newChange(raftpb.ConfChangeAddNode, member.LearnerId))
	case n.isHealthy(member.VoterId) && (running == nil || running.RaftID == member.VoterId):
		n.options.Logger.Info("removing a learner whose voter has returned", "peer", member.Name)
		n.proposeMember(updated, newChange(raftpb.ConfChangeRemoveNode, member.LearnerId))
	}
}

// newChange returns one change of the Raft configuration. The library ignores one for Raft ID 0.
func newChange(kind raftpb.ConfChangeType, raftID uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: &raftID}
}

func (n *Node) listMembersExcept(name string) []*peerwire.Member {
	return slices.DeleteFunc(slices.Clone(n.configuration.Membership.Members),
		func(member *peerwire.Member) bool { return member.Name == name })
}

// proposeMember proposes to add member, or to replace the member of the same name.
func (n *Node) proposeMember(member *peerwire.Member, changes ...*raftpb.ConfChangeSingle) {
	members := append(n.listMembersExcept(member.Name), member)
	slices.SortFunc(members, func(a, b *peerwire.Member) int { return strings.Compare(a.Name, b.Name) })
	n.proposeConfiguration(members, changes...)
}

// proposeConfiguration proposes members with changes. Several changes enter a joint configuration,
// and none leaves it.
func (n *Node) proposeConfiguration(members []*peerwire.Member, changes ...*raftpb.ConfChangeSingle) {
	membership := &peerwire.Membership{Version: n.configuration.Membership.Version + 1, Members: members}
	membership.RecentChanges = n.listRecentChanges(membership.Version)
	change := &raftpb.ConfChangeV2{Changes: changes}
	if len(changes) > 1 {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
		membership.OutgoingVoterIds = raftconfig.ListVoterIDs(n.configuration.Membership)
	}
	change.Context = wire.AppendMessage(nil, membership)
	isProposed := n.raft.ProposeChange(change)
	if isProposed {
		n.leadership.changingConfiguration = true
		n.leadership.proposedIndex++
	}
}
