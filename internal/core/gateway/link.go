package gateway

import (
	"time"

	"github.com/rookline/lockcell/internal/base/defect"
)

const (
	// ProbePeriod is the time between two changes of the send interval.
	ProbePeriod = 100 * time.Millisecond
	// ProbesPerPeriod bounds the distinct connections that a driver probes.
	ProbesPerPeriod = 32
	// ProbeTimeout exceeds a delayed TCP acknowledgement, together with twice the connection's shortest round trip.
	ProbeTimeout = 80 * time.Millisecond

	// minProbeCount is the smallest sample.
	minProbeCount = ProbesPerPeriod / 4

	minSendInterval     = 50 * time.Millisecond
	maxSendIntervalStep = 400 * time.Millisecond
	maxSendInterval     = 4 * maxSendIntervalStep
	floorDuration       = 5 * maxSendInterval
)

// linkMonitor derives the send interval from TCP acknowledgements. Kernels send those, so neither a failover nor a busy
// process delays them, and the link counts as full only if many clients that have just sent a request are affected.
type linkMonitor struct {
	sendInterval, periodEnd, sampledAt, nextIncreaseAt time.Duration
	// The link last filled during a decrease at refilledAt, when the interval was refillInterval.
	refilledAt, refillInterval time.Duration
	// isDecreasing is set while the last change of sendInterval was a decrease.
	isDecreasing          bool
	probeCount, lateCount int
}

// ReportProbe reports whether a probed connection has failed to acknowledge a packet within its timeout.
func (g *Gateway) ReportProbe(isLate bool) {
	if g.link.probeCount++; isLate {
		g.link.lateCount++
	}
}

// advance raises the interval if a quarter of a sample was late, once the previous increase has had time to take effect.
// Any other sample lowers it by an eighth, to the floor. A congested link yields few probes, so their absence halves it only after a whole
// interval. journal/simulated-flow-control.md has the alternatives.
func (m *linkMonitor) advance(now time.Duration) (isNewPeriod bool) {
	if now < m.periodEnd {
		return false
	}
	m.periodEnd = now.Truncate(ProbePeriod) + ProbePeriod
	switch hasSample := m.probeCount >= minProbeCount; {
	case !hasSample && now < m.sampledAt+m.sendInterval:
		return true
	case !hasSample:
		m.sendInterval /= 2
	case 4*m.lateCount < m.probeCount:
		m.sendInterval, m.isDecreasing = max(m.sendInterval-m.sendInterval/8, min(m.getFloor(now), m.sendInterval)), true
	case now >= m.nextIncreaseAt && !defect.IsEnabled(defect.OmitSendInterval):
		if m.isDecreasing {
			m.refilledAt, m.refillInterval, m.isDecreasing = now, m.sendInterval, false
		}
		m.sendInterval = min(max(4*m.sendInterval, minSendInterval), m.sendInterval+maxSendIntervalStep, maxSendInterval)
		m.nextIncreaseAt = now + min(m.sendInterval/2, maxSendIntervalStep)
	}
	if m.sendInterval < minSendInterval {
		m.sendInterval = 0
	}
	m.probeCount, m.lateCount, m.sampledAt = 0, 0, now
	return true
}

// getFloor returns a lower bound that falls from twice refillInterval to 0, slowly at first. Clients learn of a decrease
// only with their next batch, so without it a lasting overload would refill the queue that consensus shares every second.
func (m *linkMonitor) getFloor(now time.Duration) time.Duration {
	age := min(float64(now-m.refilledAt)/float64(floorDuration), 1)
	return time.Duration(2 * float64(m.refillInterval) * (1 - age*age))
}

// ReplyBatch decides when a driver writes the replies that it holds for one connection, so that a packet of the client
// costs about one packet. The kernel acknowledges that packet after 40 ms at the latest, so a reply that can replace this
// acknowledgement is never held: the last of a batch, the answer to a Ping, and any that precedes the packet.
type ReplyBatch struct {
	awaitedCount int
	// knownInterval is the send interval that the client has, or gets with the held replies. Its timeouts allow for no more.
	knownInterval time.Duration
	// requestedHold is that of the latest wire.BatchBoundary, or 0 after a request outside a batch.
	requestedHold, deadline time.Duration
	isInBatch, isHolding    bool
}

// AddRequest precedes Gateway.Submit.
func (b *ReplyBatch) AddRequest(call *Call) {
	if b.deadline = 0; call.isAwaited {
		b.awaitedCount++
	}
	switch boundary := call.routed.Request.GetBatchBoundary(); {
	case boundary.GetMaxHoldMs() != 0:
		b.isInBatch, b.requestedHold = true, time.Duration(boundary.MaxHoldMs)*time.Millisecond
	case boundary != nil:
		b.isInBatch = false
	case !b.isInBatch:
		b.requestedHold = 0
	}
}

// AddReply takes each reply that the driver will write.
func (b *ReplyBatch) AddReply(reply Reply, now time.Duration) {
	response := reply.Response
	if !b.isHolding {
		b.isHolding, b.deadline = true, now+b.knownInterval
		if b.requestedHold > 0 && b.awaitedCount > 0 {
			b.deadline = now + b.requestedHold
		}
	}
	if response.Credit != nil {
		b.knownInterval = time.Duration(response.Credit.SendIntervalMs) * time.Millisecond
	}
	if reply.isAwaited {
		b.awaitedCount--
	}
	if reply.isAwaited && b.awaitedCount == 0 || response.GetRenew() != nil || reply.Tag != 0 && response.GetGatewayStatus() != nil {
		b.deadline = 0
	}
}

// GetWriteTime returns when to write the held replies, which have sizeBytes.
func (b *ReplyBatch) GetWriteTime(sizeBytes int) time.Duration {
	if sizeBytes >= SmallMessageBytes || defect.IsEnabled(defect.SplitReplyBatch) {
		return 0
	}
	return b.deadline
}

// RecordWrite begins the next batch.
func (b *ReplyBatch) RecordWrite() { b.isHolding = false }
