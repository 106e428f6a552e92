package node

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/lineage"
	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// notServingDelay is how long a gateway is without a primary before it tells its clients. It exceeds an ordinary
// failover, during which the notice would only cost one frame for each connection. The send interval is added, because
// on a full link the notices, and the hedges and dials that follow, would displace the election.
const notServingDelay = 250 * time.Millisecond

// gatewayStatus is the comparable form of wire.GatewayStatus.
type gatewayStatus struct {
	name                                          string
	cellID                                        uint64
	serving, isPrimary, relaying, stale, draining bool
	isStandby                                     bool
}

func (n *Node) setView(view router.View) {
	if view.Primary != "" && (view.Primary != n.view.Primary || view.Term != n.view.Term) {
		n.gateway.RecordNewPrimary()
	}
	n.view = view
	n.router.SetView(view)
	n.gateway.RaiseStateFormat(view.StateFormat)
}

func (n *Node) updateStatus() {
	serving := n.view.Primary != "" || n.now < n.servingUntil
	n.gateway.SetExcludesPromotion(serving && !n.view.Stale && n.excludesPromotion())
	status := gatewayStatus{
		n.name,
		n.cellID,
		serving,
		n.view.Primary == n.name,
		n.view.Lagging,
		n.view.Stale,
		n.isRetiring,
		false,
	}
	genesis := n.genesis
	if n.isStandby { // No client takes it for a member of any cell.
		status, genesis = gatewayStatus{name: n.name, relaying: true, stale: true, isStandby: true}, nil
	}
	if status == n.status && n.view.Membership == n.aliasMembership {
		return
	}
	n.aliasMembership = n.view.Membership
	if aliasIDs := lineage.ListAliasIDs(
		genesis,
		n.aliasMembership,
	); status != n.status ||
		!slices.Equal(aliasIDs, n.aliasIDs) {
		n.status, n.aliasIDs = status, aliasIDs
		n.gateway.SetStatus(&wire.GatewayStatus{
			Name: status.name, CellId: status.cellID, Serving: status.serving, IsPrimary: status.isPrimary,
			Relaying: status.relaying, Stale: status.stale, Draining: status.draining,
			AliasIds: aliasIDs, AncestorIds: genesis.GetAncestorIds(), IsStandbyMember: status.isStandby,
			IsPromoted: genesis.GetPromotion() != nil,
		})
	}
}

func (n *Node) excludesPromotion() bool {
	if n.machine == nil {
		return false
	}
	listing := n.machine.GetSubscribers()
	return listing.StandbyCount > 0 && listing.ExcludesPromotion(n.machine.Position().TimeUnixUs)
}
