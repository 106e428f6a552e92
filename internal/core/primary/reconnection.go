package primary

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// With little spare CPU, the handshakes of all clients can take longer than a lease, and for the clients that still
// wait the outage has not ended. The lease clock therefore runs slowly while the primary has a backlog of connections.
// A waiting client dials every voter in turn, so the primary needs no report of a backup's own backlog. The clients of
// subscribers do not dial the voters, so those backlogs travel up the tree.
//
// After each failover, clients that the cell serves dial too, to replace a standby connection. Those redundant dials
// must neither slow the clock nor delay a client that waits, so the primary refuses them before they form a backlog.
const (
	// MinBacklogDelay is the time in a listener's queue from which a connection counts as a backlog.
	MinBacklogDelay = time.Second
	// maxRedundantDialDelay is the time in the primary's queue from which it refuses a redundant dial.
	maxRedundantDialDelay = MinBacklogDelay / 4
	// backlogClockDivisor makes a default lease last about as long as a client's grace period.
	backlogClockDivisor = 4
)

// RefusesRedundantDial reports whether a member with status refuses a redundant dial that has waited for delay.
func RefusesRedundantDial(status *wire.GatewayStatus, delay time.Duration) bool {
	return status.GetIsPrimary() && delay >= maxRedundantDialDelay
}

// ReportConnectionBacklog reports that a client has waited for MinBacklogDelay until this replica accepted its
// connection. It has an effect only within the grace period after an election or an outage, so that a flood of
// connections does not by itself delay any expiry.
func (p *Proposer) ReportConnectionBacklog() {
	p.node.ReportConnectionFlood()
	if p.term == nil || defect.IsEnabled(defect.IgnoreConnectionBacklog) {
		return
	}
	if l := &p.term.clock; p.now < l.resumedAt+wire.GracePeriod {
		l.slowUntil = p.now + MinBacklogDelay
	}
}

// checkGatewayBacklog slows the lease clock only if most gateways, and at least two, have a backlog. Otherwise a
// waiting client finds another member, and a gateway that stalls must not delay every takeover.
func (p *Proposer) checkGatewayBacklog() {
	backloggedCount := uint64(p.term.loads.total.gateways.BackloggedGatewayCount)
	gatewayCount := p.position.SubscriberCount - p.position.StandbyCount
	if backloggedCount > max(gatewayCount/2, 1) && !defect.IsEnabled(defect.IgnoreChildBacklog) {
		p.ReportConnectionBacklog()
	}
}
