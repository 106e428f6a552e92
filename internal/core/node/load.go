package node

import "github.com/rookline/lockcell/internal/core/logstream"

// SetConnectionCount reports the number of the member's own client connections. It lasts until the replica is detached.
func (n *Node) SetConnectionCount(count uint32) {
	if n.replica != nil {
		n.replica.ownConnectionCount = count
		n.reportLoad()
	}
}

// ReportConnectionBacklog is primary.Proposer.ReportConnectionBacklog. A subscriber passes the report to the primary.
func (n *Node) ReportConnectionBacklog() {
	if core := n.Core(); core != nil {
		core.Proposer().ReportConnectionBacklog()
	} else {
		n.backlogUntil = n.now + 2*logstream.SubscriptionInterval
	}
}

// reportLoad counts the clients of the children as the member's own. The voter with the fewest wins an election among
// equal logs, so a parent seldom becomes the primary.
func (n *Node) reportLoad() {
	current := n.replica
	if current == nil {
		return
	}
	childLoad := current.publisher.GetLoad()
	childLoad.AddApplyLag(current.ownConnectionCount, current.getApplyLag())
	current.connectionCount = childLoad.ConnectionCount + current.ownConnectionCount
	if current.Core != nil {
		current.Core.SetConnectionCount(current.connectionCount)
		current.Core.Proposer().SetLoad(childLoad, current.ownConnectionCount)
		return
	}
	if n.now < n.backlogUntil {
		childLoad.BackloggedGatewayCount++
	}
	current.Subscriber.SetLoad(childLoad, current.ownConnectionCount)
}
