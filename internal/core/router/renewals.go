package router

import (
	"slices"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A lease counts from the entry of its renewal, so a renewal that has waited for a route would extend the session of a
// client that has crashed meanwhile. A renewal that only waits for the window of a working route is never dropped: it
// may be all that keeps the session of a client whose timeout is shorter than that wait.
// See journal/bugs/renewals-1-cut-off-member-extends-a-lease.md.

// dropAbandonedRenewals ends the renewals whose clients have disconnected. A live client has to repeat those anyway.
func (r *Router) dropAbandonedRenewals() {
	for _, call := range r.listPendingRenewals() {
		if call.IsClientClosed != nil && *call.IsClientClosed {
			r.finish(call, wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "the renewal's client has disconnected"))
		}
	}
}

// dropRelayedRenewals follows an interruption of the route. Only a child knows whether its client still waits, so the
// child resends the renewal. The primary keeps its calls, because the backups that relay to it have no route epoch.
func (r *Router) dropRelayedRenewals() {
	if r.view.Primary == r.name {
		return
	}
	for _, call := range r.listPendingRenewals() {
		if call.relayingPeer != "" {
			r.routeEpoch++
			r.finish(call, r.newUnavailableResponse())
		}
	}
}

func (r *Router) listPendingRenewals() []*Call {
	lane := &r.forwarder.lanes[laneRenewals]
	return slices.DeleteFunc(slices.Concat(lane.sent, lane.queue), func(call *Call) bool { return call.finished })
}
