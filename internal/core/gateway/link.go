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

	// notificationHold is below the 40 ms after which the kernel acknowledges a request in a packet of its own.
	notificationHold = 30 * time.Millisecond

	// minProbeCount is the smallest sample.
	minProbeCount = ProbesPerPeriod / 4

	// A link counts as full from its minLateSampleCount-th late sample. A shorter burst drains faster without pacing.
	minLateSampleCount = 3

	// In each period the interval falls by sendIntervalDecrease, and rises by sendIntervalIncrease times the share of
	// late probes. It is published in multiples of sendIntervalStep.
	sendIntervalDecrease = 12500 * time.Microsecond
	sendIntervalIncrease = ProbePeriod + sendIntervalDecrease
	sendIntervalStep     = 50 * time.Millisecond
	initialSendInterval  = 400 * time.Millisecond
	// maxSendInterval leaves one batch between two renewals of a default lease.
	maxSendInterval = 2400 * time.Millisecond
)

// linkMonitor derives the send interval from TCP acknowledgements. Kernels send those, so neither a failover nor a busy
// process delays them, and the link counts as full only if many clients that have just sent a request are affected.
type linkMonitor struct {
	sendInterval, periodEnd time.Duration
	// The current sample has probeCount probes from periodCount periods.
	probeCount, lateCount, periodCount int
	// lateSampleCount rises with each late sample and falls with each other one, until pacing starts.
	lateSampleCount int
}

// ReportProbe reports whether a probed connection has failed to acknowledge a packet within its timeout.
func (g *Gateway) ReportProbe(isLate bool) {
	if g.link.probeCount++; isLate {
		g.link.lateCount++
	}
}

// GetSendInterval returns 0 unless the link has recently been full.
func (g *Gateway) GetSendInterval() time.Duration { return g.link.sendInterval }

// advance ends a period if it is due. The interval falls slowly even if no probe is late, because the pacing may be all
// that keeps the queue short. It is only a bound: a client whose replies are prompt does not wait for it.
// See journal/proportional-pacing.md.
func (m *linkMonitor) advance(now time.Duration) (isNewPeriod bool) {
	if now < m.periodEnd {
		return false
	}
	m.periodEnd = now.Truncate(ProbePeriod) + ProbePeriod
	m.sendInterval = max(m.sendInterval-sendIntervalDecrease, 0)
	m.periodCount++
	hasSample := m.probeCount >= minProbeCount
	if hasSample {
		m.applySample()
	}
	// A full link yields few probes, so its samples span periods.
	if hasSample || (m.sendInterval == 0 && m.lateSampleCount == 0) {
		m.probeCount, m.lateCount, m.periodCount = 0, 0, 0
	}
	return true
}

// applySample raises the interval in proportion to the late probes, if they are at least a quarter. The clients take
// about a second to learn an interval and to drain the queue, so a faster rise only overshoots.
func (m *linkMonitor) applySample() {
	if 4*m.lateCount < m.probeCount || defect.IsEnabled(defect.OmitSendInterval) {
		m.lateSampleCount = max(m.lateSampleCount-1, 0)
		return
	}
	m.lateSampleCount++
	if m.lateSampleCount == minLateSampleCount || m.sendInterval > 0 {
		increase := sendIntervalIncrease * time.Duration(m.periodCount*m.lateCount) / time.Duration(m.probeCount)
		m.sendInterval = min(max(m.sendInterval+increase, initialSendInterval), maxSendInterval)
		m.lateSampleCount = 0
	}
}

// getPublishedInterval rounds the interval, because each change is a frame to every active client.
func (m *linkMonitor) getPublishedInterval() time.Duration {
	return m.sendInterval.Round(sendIntervalStep)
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
	hold := b.knownInterval
	if reply.canWait {
		hold = notificationHold
	}
	if deadline := now + max(hold, b.requestedHold); !b.isHolding || deadline < b.deadline {
		b.isHolding, b.deadline = true, deadline
	}
	if response.Credit != nil {
		b.knownInterval = time.Duration(response.Credit.SendIntervalMs) * time.Millisecond
	}
	if reply.isAwaited {
		b.awaitedCount--
	}
	if b.awaitedCount == 0 || isUrgent(reply) {
		b.deadline = 0
	}
}

// isUrgent reports whether reply answers a renewal or a Ping, or ends a lock wait with a grant. A held grant would leave
// its lock unused.
func isUrgent(reply Reply) bool {
	response := reply.Response
	answersPing := reply.Tag != 0 && response.GetGatewayStatus() != nil
	endsLockWait := !reply.isAwaited && response.GetAcquire().GetSequencer() != 0
	return response.GetRenew() != nil || answersPing || endsLockWait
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
