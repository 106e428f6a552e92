package node

import (
	"github.com/rookline/lockcell/internal/core/logstream"
	"github.com/rookline/lockcell/internal/protocol/peerwire"
)

// stepChildRequests lets the children's requests share a poll with the clients. A parent under load thus sends one
// frame upward for each poll, however many children it has.
func (n *Node) stepChildRequests() {
	if n.isPaced && !n.hasPolled {
		return
	}
	for _, message := range n.childRequests {
		n.stepRouter(message)
	}
	clear(n.childRequests)
	n.childRequests = n.childRequests[:0]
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
	current.publisher.Flush(
		logstream.Route{
			AcceptsChildren: acceptsChildren, IsSubscriber: view.IsSubscriber,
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
// backups.
func (n *Node) CanSendSnapshot(request *peerwire.SnapshotRequest) bool {
	if core := n.Core(); core != nil && core.IsPrimary() && !core.IsSoleVoter() {
		return false
	}
	return n.replica != nil && request.CellId == n.cellID && !n.view.Stale &&
		n.machine.Position().Index >= request.MinIndex
}
