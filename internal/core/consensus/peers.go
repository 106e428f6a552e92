package consensus

import (
	"time"

	"github.com/rookline/lockcell/internal/core/consensus/directory"
	"github.com/rookline/lockcell/internal/core/consensus/logposition"
	"github.com/rookline/lockcell/internal/core/consensus/placement"
	"github.com/rookline/lockcell/internal/core/consensus/raftconfig"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// peer is what this replica knows about another.
type peer = directory.Peer[peerState]

// peerState holds what the node records about a peer, beyond the peer's own statements.
type peerState struct {
	sentSuffix sentSuffix
	// pendingSuffix is the latest copy for the peer that waits for a read of the log, or nil.
	pendingSuffix *suffixRequest
	// awaitedStatus is the peer's status when this replica last resigned for lack of commits.
	awaitedStatus *peerwire.PeerStatus
	// downUntil is the end of the time in which heartbeats count as sent before a crash hint.
	downUntil time.Duration
	link      placement.Link
}

func (n *Node) learnMembership(membership *peerwire.Membership) {
	if membership.GetVersion() <= n.directory.Membership().GetVersion() || n.isLostMembership(membership) {
		return
	}
	n.directory.SetMembership(membership)
}

// isLostMembership reports whether membership is from a history that the cell has lost. Otherwise, a
// change that the configuration lacks would follow the last delivered entry.
func (n *Node) isLostMembership(membership *peerwire.Membership) bool {
	position := logposition.Position{Term: membership.GetLogTerm(), Index: membership.GetLogIndex()}
	configured := n.configuration.Membership
	delivered := n.rejoin.Delivered()
	if delivered.Index == 0 { // Nothing was delivered in this start.
		delivered.Index = n.progress.deliveredIndex
		delivered.Term, _ = n.log.Term(delivered.Index)
	}
	return position != logposition.Position{Term: configured.GetLogTerm(), Index: configured.GetLogIndex()} &&
		position.Compare(delivered) < 0
}

// discardLostMembership is called after each delivery.
func (n *Node) discardLostMembership() {
	if n.isLostMembership(n.directory.Membership()) {
		n.directory.SetMembership(n.configuration.Membership)
	}
}

// FindMember returns the member called name, or nil.
func FindMember(membership *peerwire.Membership, name string) *peerwire.Member {
	return raftconfig.FindMember(membership, name)
}
