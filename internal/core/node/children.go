package node

import (
	"cmp"
	"slices"

	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// stepChildRequests lets the children's requests share a frame that goes upward in this round, or else the next poll.
// A parent under load thus sends no more frames than a member without children. A backup's frame usually acknowledges
// an entry, so the commands arrive just in time for the next one. It reports whether there were any requests.
func (n *Node) stepChildRequests() (hasStepped bool) {
	if n.isPaced && !n.hasPolled && !slices.Contains(n.contactedPeers, cmp.Or(n.view.Parent, n.view.Primary)) {
		return false
	}
	hasStepped = len(n.childRequests) > 0
	for _, message := range n.childRequests {
		n.stepRouter(message)
	}
	clear(n.childRequests)
	n.childRequests = n.childRequests[:0]
	return hasStepped
}

// serveChildren ends a round. It requires an attached replica.
func (n *Node) serveChildren() {
	current, view := n.replica, &n.view
	if !current.publisher.HasChildren() {
		return
	}
	acceptsChildren := !view.Stale && !n.isRetiring && n.router.HasReadQuorum()
	if current.Core != nil {
		current.log.SetStoredIndex(current.Core.Node.TruncationLimits().Applied)
	} else {
		acceptsChildren = acceptsChildren && current.Subscriber.HasVoterAsParent()
	}
	var sealedRevision uint64
	if position := n.machine.Position(); position.SealedBy != "" {
		sealedRevision = position.Revision
	}
	current.publisher.Flush(
		logstream.Route{
			AcceptsChildren: acceptsChildren, IsSubscriber: view.IsSubscriber,
			IsFrozen: n.isStandby && current.Subscriber.IsFrozen(), SealedRevision: sealedRevision,
			Primary: view.Primary, Term: view.Term, Epoch: n.router.RouteEpoch(),
		},
		logstream.Announcements{
			LeaseClock:  view.LeaseClock,
			StateFormat: view.StateFormat,
			CreditBytes: view.CreditBytes,
		},
	)
}

// CanSendSnapshot reports whether the state is a current one that satisfies request. A primary leaves that to its
// backups. A standby member is asked only during a promotion, when no state is current.
func (n *Node) CanSendSnapshot(request *peerwire.SnapshotRequest) bool {
	if core := n.Core(); core != nil && core.IsPrimary() && !core.IsSoleVoter() {
		return false
	}
	return n.replica != nil && request.CellId == n.cellID && (!n.view.Stale || n.isStandby) &&
		n.machine.Position().Index >= request.MinIndex
}
