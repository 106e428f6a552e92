package node

import (
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// gatewayStatus is the comparable form of wire.GatewayStatus.
type gatewayStatus struct {
	name                                          string
	cellID                                        uint64
	serving, isPrimary, relaying, stale, draining bool
}

func (n *Node) setView(view router.View) {
	n.view = view
	n.router.SetView(view)
}

func (n *Node) updateStatus() {
	serving := n.view.Primary != "" || n.now < n.notice.dueAt
	status := gatewayStatus{n.name, n.cellID, serving, n.view.Primary == n.name, n.view.Lagging, n.view.Stale, n.isRetiring}
	if status != n.status {
		n.status = status
		n.gateway.SetStatus(&wire.GatewayStatus{
			Name: status.name, CellId: status.cellID, Serving: status.serving, IsPrimary: status.isPrimary,
			Relaying: status.relaying, Stale: status.stale, Draining: status.draining,
		})
	}
}
