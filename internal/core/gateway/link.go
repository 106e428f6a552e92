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

	// The link counts as full from the minLateSampleCount-th late sample, because the queue of a shorter stall drains
	// sooner without pacing. Each other sample cancels one of at most maxLateSampleCount late ones.
	minLateSampleCount, maxLateSampleCount = 2, 4

	// In each period the interval rises by sendIntervalIncrease times the share of late probes if the link is full, and
	// otherwise falls by sendIntervalDecrease. It is published in multiples of sendIntervalStep.
	sendIntervalIncrease = ProbePeriod
	sendIntervalDecrease = 12500 * time.Microsecond
	sendIntervalStep     = 50 * time.Millisecond
	initialSendInterval  = minLateSampleCount * sendIntervalIncrease
	// maxSendInterval leaves one batch between two renewals of a default lease.
	maxSendInterval = 2400 * time.Millisecond
)

// linkMonitor derives the send interval from TCP acknowledgements. Kernels send those, so neither a failover nor a busy
// process delays them. The link counts as full only if most clients that have just sent a request are affected, because
// a minority can have bad links of its own. See journal/decisions/pacing-only-a-full-link.md.
type linkMonitor struct {
	sendInterval, periodEnd time.Duration
	// The current sample has probeCount probes from periodCount periods.
	probeCount, lateCount, periodCount int
	lateSampleCount                    int
}

// ReportProbe reports whether a probed connection has failed to acknowledge a packet within its timeout.
func (g *Gateway) ReportProbe(isLate bool) {
	if g.link.probeCount++; isLate {
		g.link.lateCount++
	}
}

// GetSendInterval returns 0 unless the link has recently been full. The interval is only a bound: a client whose
// replies are prompt does not wait for it.
func (g *Gateway) GetSendInterval() time.Duration {
	return g.link.sendInterval.Truncate(sendIntervalStep)
}

// advance ends a period if it is due. The interval falls slowly, because the pacing may be all that keeps the queue
// short.
func (m *linkMonitor) advance(now time.Duration) (isNewPeriod bool) {
	if now < m.periodEnd {
		return false
	}
	m.periodEnd = now.Truncate(ProbePeriod) + ProbePeriod
	m.periodCount++
	hasSample := m.probeCount >= minProbeCount
	if hasSample && 2*m.lateCount > m.probeCount && !defect.IsEnabled(defect.OmitSendInterval) {
		m.applyLateSample()
	} else {
		m.sendInterval = max(m.sendInterval-sendIntervalDecrease, 0)
		if hasSample {
			m.lateSampleCount = max(m.lateSampleCount-1, 0)
		}
	}
	// A full link yields few probes, so its samples span periods.
	if hasSample || (m.sendInterval == 0 && m.lateSampleCount == 0) {
		m.probeCount, m.lateCount, m.periodCount = 0, 0, 0
	}
	return true
}

// applyLateSample makes the interval about as long as the link has been full. The clients take about a second to learn
// an interval and to drain the queue, so a faster rise only overshoots.
func (m *linkMonitor) applyLateSample() {
	m.lateSampleCount = min(m.lateSampleCount+m.periodCount, maxLateSampleCount)
	if m.lateSampleCount >= minLateSampleCount {
		increase := sendIntervalIncrease * time.Duration(m.periodCount*m.lateCount) / time.Duration(m.probeCount)
		m.sendInterval = min(max(m.sendInterval+increase, initialSendInterval), maxSendInterval)
	}
}
