package gateway

import "time"

const (
	// ProbePeriod is the time between two changes of the send interval.
	ProbePeriod = 100 * time.Millisecond
	// ProbesPerPeriod bounds the distinct connections that a driver probes.
	ProbesPerPeriod = 32
	// ProbeTimeout exceeds a delayed TCP acknowledgement, together with twice the connection's shortest round trip.
	ProbeTimeout = 80 * time.Millisecond

	minSendInterval = 25 * time.Millisecond
	maxSendInterval = 800 * time.Millisecond
)

// linkMonitor derives the send interval from TCP acknowledgements. Kernels send those, so neither a failover nor a busy
// process delays them, and the link counts as full only if many clients that have just sent a request are affected.
type linkMonitor struct {
	sendInterval, periodEnd time.Duration
	lateCount               int
}

// ReportLateProbe reports that a probed connection has not acknowledged a packet within its timeout.
func (g *Gateway) ReportLateProbe() { g.link.lateCount++ }

// GetSendInterval returns the minimum time between two packets to one client.
func (g *Gateway) GetSendInterval() time.Duration { return g.link.sendInterval }

// advance doubles the interval after a period with a full link. Eight other periods return it from the maximum to 0.
func (m *linkMonitor) advance(now time.Duration) (isNewPeriod bool) {
	if now < m.periodEnd {
		return false
	}
	if m.lateCount >= ProbesPerPeriod/4 {
		m.sendInterval = min(max(2*m.sendInterval, minSendInterval), maxSendInterval)
	} else if m.sendInterval = m.sendInterval * 5 / 8; m.sendInterval < minSendInterval {
		m.sendInterval = 0
	}
	m.lateCount, m.periodEnd = 0, now.Truncate(ProbePeriod)+ProbePeriod
	return true
}
