package primary

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// With little spare CPU, the handshakes of all clients can take longer than a lease, and for the clients that still
// wait the outage has not ended. The lease clock therefore runs slowly while the primary has a backlog of connections.
// A waiting client dials every voter in turn, so the primary needs no report of a backup's own backlog. The clients of
// subscribers do not dial the voters, so those backlogs travel up the tree.
const (
	// MinBacklogDelay is the time in a listener's queue from which a connection counts as a backlog.
	MinBacklogDelay = time.Second
	// backlogClockDivisor makes a default lease last about as long as a client's grace period.
	backlogClockDivisor = 4
)

// ReportConnectionBacklog reports that a client has waited for MinBacklogDelay until this replica accepted its
// connection. It has an effect only within the grace period after an election or an outage, so that a flood of
// connections does not by itself delay any expiry.
func (p *Proposer) ReportConnectionBacklog() {
	if p.term == nil || defect.IsEnabled(defect.IgnoreConnectionBacklog) {
		return
	}
	if l := &p.term.clock; p.now < l.resumedAt+wire.GracePeriod {
		l.slowUntil = p.now + MinBacklogDelay
	}
}

// SetChildBacklog reports in each round how many gateways below this voter have a backlog of connections.
func (p *Proposer) SetChildBacklog(gatewayCount uint32) {
	p.backloggedChildCount = gatewayCount
	if p.term != nil {
		p.recordGatewayBacklog(0, gatewayCount)
	}
}

// backlogReport has raftID 0 for the primary's own children.
type backlogReport struct {
	raftID       uint64
	gatewayCount uint32
	receivedAt   time.Duration
}

// recordGatewayBacklog slows the lease clock only if most gateways, and at least two, have a backlog. Otherwise a
// waiting client finds another member, and a gateway that stalls must not delay every takeover.
func (p *Proposer) recordGatewayBacklog(raftID uint64, gatewayCount uint32) {
	p.term.backlogs = slices.DeleteFunc(p.term.backlogs, func(report backlogReport) bool {
		return report.raftID == raftID || p.now-report.receivedAt > MinBacklogDelay
	})
	if gatewayCount == 0 || defect.IsEnabled(defect.IgnoreChildBacklog) {
		return
	}
	p.term.backlogs = append(p.term.backlogs, backlogReport{raftID, gatewayCount, p.now})
	var totalCount uint64
	for _, report := range p.term.backlogs {
		totalCount += uint64(report.gatewayCount)
	}
	if totalCount > max(p.position.SubscriberCount/2, 1) {
		p.ReportConnectionBacklog()
	}
}
