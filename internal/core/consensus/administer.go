package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// Administration is an operator's request in progress on the primary.
type Administration struct {
	Request *wire.Administer
	// Principal has sent Request.
	Principal string
	// sawMember distinguishes a finished removal from a misspelled name.
	sawMember bool
	// arrivalRound is the latest quorum round that began before the request arrived.
	arrivalRound RoundID
	// hasStarted is set once a change or a transfer may complete.
	hasStarted bool
}

// Administer takes the next step of operation on the primary. The caller repeats it until it is done.
func (n *Node) Administer(operation *Administration) (done bool, failure *wire.Error) {
	n.RecordActivity()
	l := n.leadership
	operation.arrivalRound = cmp.Or(operation.arrivalRound, l.lease.latestRound)
	// A deposed primary would answer from the membership and health that it last saw.
	if l.lease.confirmedRound <= operation.arrivalRound {
		return false, nil
	}
	previousIndex := l.proposedIndex
	l.administration = operation
	done, failure = n.continueOperation(operation)
	l.administration = nil
	if failure != nil && operation.hasStarted && !operation.Request.IsReadOnly() {
		failure = wire.NewError(wire.Code_OUTCOME_UNKNOWN, "the change has started and may still complete, but: %s", failure.Message)
	}
	operation.hasStarted = operation.hasStarted || l.proposedIndex != previousIndex || l.transferDeadline != 0
	return done, failure
}

// ListMemberChanges returns the latest committed changes by operators, oldest first.
func (n *Node) ListMemberChanges() []*logwire.MemberChange {
	return n.configuration.Membership.GetRecentChanges()
}

// listRecentChanges returns Membership.RecentChanges for the membership with version.
func (n *Node) listRecentChanges(version uint64) []*logwire.MemberChange {
	const maxRecentChangeCount = 4
	changes, operation := n.ListMemberChanges(), n.leadership.administration
	if operation == nil || !n.permitsSubscribers {
		return changes
	}
	added := &logwire.MemberChange{
		MembershipVersion: version, Principal: operation.Principal, Request: operation.Request,
	}
	return append(slices.Clone(changes[max(len(changes)+1-maxRecentChangeCount, 0):]), added)
}

func (n *Node) continueOperation(operation *Administration) (done bool, failure *wire.Error) {
	l := n.leadership
	// The rounds up to voidRound can have gone to a previous address of a member.
	if !l.hasCommitted || !n.knowsHealthAfter(max(operation.arrivalRound, l.lease.voidRound)) {
		return false, nil
	}
	request := operation.Request
	member := FindMember(n.configuration.Membership, request.Name)
	switch {
	case request.Action == wire.Administer_LIST_MEMBERS:
		return true, nil
	case request.Action == wire.Administer_ADD_MEMBER:
		return n.addMember(request, member)
	case !n.knowsBacklogsAt(operation.arrivalRound.getStartTime()), request.Action == wire.Administer_CHECK_STOP && l.changingConfiguration:
		return false, nil
	case request.Action == wire.Administer_TRANSFER_PRIMARY && request.Name == "":
		if n.progress.term > request.Term {
			return true, nil
		}
		return n.transferToAnySuccessor()
	case member == nil && request.Action == wire.Administer_REMOVE_MEMBER && operation.sawMember:
		return !n.configuration.IsJoint(), nil
	case member == nil:
		return true, wire.NewError(wire.Code_NOT_FOUND, "the cell has no member %q", request.Name)
	}
	operation.sawMember = true
	return n.administerMember(operation, member)
}

// knowsHealthAfter reports whether each voter has answered a later round than round or has timed out.
// A voter that stopped just before an operator's request would otherwise count as healthy.
func (n *Node) knowsHealthAfter(round RoundID) bool {
	l := n.leadership
	return n.configuration.Voters.CountAbsent(func(raftID uint64) bool {
		if !n.isReachable(raftID) {
			return n.now-l.times.Elected > n.SilenceTimeout()
		}
		return n.hasAnsweredAfter(raftID, round)
	}) == 0
}

// hasAnsweredAfter requires that raftID is reachable.
func (n *Node) hasAnsweredAfter(raftID uint64, round RoundID) bool {
	return raftID == n.identity.RaftId || n.leadership.followers[raftID].answeredRound > round
}

// knowsBacklogsAt reports whether each healthy voter has stored what was committed at instant, or has timed out.
func (n *Node) knowsBacklogsAt(instant time.Duration) bool {
	return n.now-instant > maxReplicationDelay || n.configuration.Voters.CountAbsent(func(raftID uint64) bool {
		return !n.isHealthy(raftID) || n.hasEntriesCommittedAt(raftID, instant)
	}) == 0
}

func (n *Node) administerMember(operation *Administration, member *peerwire.Member) (bool, *wire.Error) {
	request := operation.Request
	switch request.Action {
	case wire.Administer_REMOVE_MEMBER:
		return n.removeMember(member)
	case wire.Administer_REPLACE_MEMBER:
		if member.PeerAddress == request.PeerAddress {
			return true, nil
		}
		if failure := n.checkStop(member); failure != nil {
			return true, failure
		}
		if member.Name == n.options.Name {
			return n.transferToAnySuccessor()
		}
		return n.setMemberAddress(member, request.PeerAddress)
	case wire.Administer_TRANSFER_PRIMARY:
		if member.Name == n.options.Name {
			return true, nil
		}
		return n.transferTo(member.VoterId)
	default:
		return true, n.checkStop(member)
	}
}

func (n *Node) addMember(request *wire.Administer, existing *peerwire.Member) (bool, *wire.Error) {
	switch {
	case existing == nil && len(n.configuration.Membership.Members) >= raftconfig.MaxMemberCount:
		return true, wire.NewError(wire.Code_FAILED_PRECONDITION, "the cell has the maximum of %d members",
			raftconfig.MaxMemberCount)
	case existing == nil:
		added := &peerwire.Member{Name: request.Name, GatewayOnly: request.GatewayOnly}
		added.IsSubscriber = request.GatewayOnly && n.permitsSubscribers
		return n.setMemberAddress(added, request.PeerAddress)
	case existing.GatewayOnly != request.GatewayOnly:
		return true, wire.NewError(wire.Code_FAILED_PRECONDITION,
			"member %q exists with gateway-only=%t; remove it and add it again to change that", existing.Name, existing.GatewayOnly)
	case existing.PeerAddress != request.PeerAddress:
		return true, wire.NewError(wire.Code_FAILED_PRECONDITION,
			"member %q exists with peer address %s; replace it to change the address", existing.Name, existing.PeerAddress)
	default:
		return true, nil
	}
}

func (n *Node) setMemberAddress(member *peerwire.Member, address string) (bool, *wire.Error) {
	for _, other := range n.configuration.Membership.Members {
		if other.PeerAddress == address {
			return true, wire.NewError(wire.Code_FAILED_PRECONDITION, "member %q already has peer address %s", other.Name, address)
		}
	}
	if n.canChangeConfiguration() && !n.configuration.IsJoint() {
		moved := proto.CloneOf(member)
		moved.PeerAddress = address
		n.proposeMember(moved, newChange(raftpb.ConfChangeUpdateNode, 0))
	}
	return false, nil
}

func (n *Node) removeMember(member *peerwire.Member) (bool, *wire.Error) {
	remaining := slices.DeleteFunc(raftconfig.ListVoterIDs(n.configuration.Membership), func(raftID uint64) bool {
		return raftID == member.VoterId
	})
	if healthyCount := raftconfig.CountPresent(remaining, n.isDependable); healthyCount <= len(remaining)/2 {
		return true, wire.NewError(wire.Code_FAILED_PRECONDITION,
			"removing %q would lose the majority: %d of the remaining %d voters are healthy", member.Name, healthyCount, len(remaining))
	}
	if member.Name == n.options.Name {
		// The gateway resends the request to the successor.
		return n.transferToAnySuccessor()
	}
	if n.canChangeConfiguration() && !n.configuration.IsJoint() {
		n.proposeConfiguration(n.listMembersExcept(member.Name),
			newChange(raftpb.ConfChangeRemoveNode, member.VoterId), newChange(raftpb.ConfChangeRemoveNode, member.LearnerId))
	}
	return false, nil
}

func (n *Node) checkStop(member *peerwire.Member) *wire.Error {
	remains := func(raftID uint64) bool { return raftID != member.VoterId && n.isDependable(raftID) }
	if voters := n.configuration.Voters; !voters.HasQuorum(remains) {
		return wire.NewError(wire.Code_FAILED_PRECONDITION, "without %q the cell would lose its majority: %d of %d voters would be healthy",
			member.Name, raftconfig.CountPresent(voters[0], remains), len(voters[0]))
	}
	return nil
}

func (n *Node) transferToAnySuccessor() (bool, *wire.Error) {
	successor := n.chooseSuccessor()
	if n.wouldReturnRole(successor) {
		return true, wire.NewError(wire.Code_FAILED_PRECONDITION, "the next primary must have an intact state, and every other healthy voter is damaged")
	}
	return n.transferTo(successor)
}

// wouldReturnRole reports whether the backup raftID has a damaged or disputed state, and this primary has not.
func (n *Node) wouldReturnRole(raftID uint64) bool {
	backup := n.leadership.followers[raftID]
	return backup != nil && backup.load.StateFaultCount > 0 && n.election.stateFaultCount == 0
}

func (n *Node) transferTo(successor uint64) (bool, *wire.Error) {
	if !n.isDependable(successor) {
		return true, wire.NewError(wire.Code_FAILED_PRECONDITION, "the next primary must be a reachable, caught-up voter")
	}
	if n.wouldReturnRole(successor) {
		return true, wire.NewError(wire.Code_FAILED_PRECONDITION, "the next primary must have an intact state, and that of the named voter is damaged")
	}
	n.StartTransfer(successor, "an operator's command required that")
	return false, nil
}
