package clientcore

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
	"github.com/rookline/lockcell/internal/core/topology/distance"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// A gateway on a contended machine stalls for 100 ms at a time, and still answers probes. That is too short for the
// gateway to shed its clients. A call that is much later than usual therefore gets an early hedge: one copy on the
// standby, instead of a probe. See journal/decisions/early-hedges.md.
const (
	// The delay of an early hedge is earlyHedgePercent of the median of the latest latencyWindowLength calls. Unlike a
	// high percentile, the median does not learn to expect the stalls.
	earlyHedgePercent   = 200
	latencyWindowLength = 15
	minLatencyCount     = 3
	// maxWokenCopyCount bounds the work for each hedge that wins. A longer pipeline is late because of its own length.
	maxWokenCopyCount = 64
)

// latencyWindow holds the latencies of the latest calls.
type latencyWindow struct {
	latencies [latencyWindowLength]time.Duration
	count     int
	// median is 0 until the window has minLatencyCount latencies.
	median time.Duration
}

func (w *latencyWindow) recordLatency(latency time.Duration) {
	w.latencies[w.count%latencyWindowLength] = max(latency, 1)
	w.count++
	if w.count >= minLatencyCount {
		sorted, length := w.latencies, min(w.count, latencyWindowLength)
		slices.Sort(sorted[:length])
		w.median = sorted[length/2]
	}
}

// planEarlyHedge returns where and when call gets its early hedge, or nil and Never. The target must probably answer
// sooner, at no cost to a scarce resource.
func (p *Pool) planEarlyHedge(call *Call, now time.Duration) (target *connection, hedgeTime time.Duration) {
	source, delay := call.connection, max(p.latencies.median*earlyHedgePercent/100, minProbeDelay)
	if p.earlyHedgeWinCount == 0 { // The median needs several calls to notice that the whole cell has become slow.
		delay = max(delay, 2*source.lateReplyLatency)
	}
	switch {
	case p.config.DisableHedging || defect.IsEnabled(defect.OmitEarlyHedges):
		return nil, Never
	case !p.budget.allowsEarlyHedge() || p.earlyHedgeCount > p.earlyHedgeWinCount:
		return nil, Never
	case p.latencies.median == 0 || delay > maxProbeDelay: // If the usual call is slow too, the cell is overloaded.
		return nil, Never
	case source != p.active || source.getOverloadDelay() > 0 || call.Request.IsLargeWrite():
		return nil, Never
	case isGeneralWrite(call) && source.credit.GetHasWriteBacklog(): // A copy would join the same queue.
		return nil, Never
	case call.hasEarlyHedge || call.copies.InFlightCount() != 1 || call.Request.GetRenewSessions() != nil:
		return nil, Never
	case call.queueIndex == readQueue && call.Request.Describe().Cost == wire.CostScan: // Its size makes it late.
		return nil, Never
	}
	for _, c := range p.connections {
		isNear := c.endpoint.distance <= max(source.endpoint.distance, distance.Near)
		hasCapacity := !c.endpoint.isPrimary() && !c.status.GetShedding() && c.getOverloadDelay() == 0
		if c != source && c.getRank(now) == rankPreferred && isNear && hasCapacity && p.hasCredit(c, call) {
			return c, call.sentAt + delay
		}
	}
	return nil, Never
}

// startEarlyHedge precedes the copy of call on target. That copy replaces the probes of both connections, so a stall of
// all links causes no more packets than it would without hedges.
func (p *Pool) startEarlyHedge(call *Call, target *connection, now time.Duration) {
	p.recordOverdueCall(call, now)
	call.hasEarlyHedge, call.connection.wasProbedSinceReply, target.wasProbedSinceReply = true, true, true
	p.earlyHedgeCount++
}

// settleEarlyHedge follows the end of call, which winner has answered unless it is nil.
//
// A pool has one early hedge in flight, and one more for each in a row that has won. A sudden overload of the cell thus
// costs one copy for each round trip, while all late calls soon leave a stalled gateway.
func (p *Pool) settleEarlyHedge(call *Call, winner *connection, now time.Duration) {
	if !call.hasEarlyHedge {
		return
	}
	call.hasEarlyHedge = false
	p.earlyHedgeCount--
	if winner != call.connection {
		p.earlyHedgeWinCount = 0
		return
	}
	p.budget.refundHedge()
	p.earlyHedgeWinCount = min(p.earlyHedgeWinCount+1, hedgeCost)
	for _, c := range p.connections {
		sent, hasCopy := c.copies[call.Request.Tag]
		if !hasCopy {
			continue
		}
		c.overdueSince = 0 // Calls that wait in the client could not be hedged.
		if c.receivedAt <= sent.sentAt {
			p.sendProbe(c, now) // The hedge has replaced this probe.
		}
		if len(c.copies) <= maxWokenCopyCount {
			p.scheduleEarlyHedges(c, now)
		}
	}
}

// scheduleEarlyHedges wakes the calls of c that were denied an early hedge when that is due.
func (p *Pool) scheduleEarlyHedges(c *connection, now time.Duration) {
	for _, sent := range c.copies { // The order of timers does not depend on that of its insertions.
		if call := sent.call; call.heap == &p.timers && call.connection == c {
			_, hedgeTime := p.planEarlyHedge(call, now)
			p.timers.moveCall(call, min(call.wakeAt, hedgeTime))
		}
	}
}
