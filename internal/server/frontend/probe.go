package frontend

import (
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/core/gateway"
)

// probe expects the client to have acknowledged expectedBytes of its connection at deadline.
type probe struct {
	connection    *connection
	expectedBytes uint64
	deadline      time.Duration
}

// maybeStartProbe follows a write to c. Only small packets to many clients are worth a send interval.
func (l *socketLoop) maybeStartProbe(c *connection) {
	if l.now < l.nextProbeAt || c.isProbed || l.now-c.lastFrameAt > gateway.ProbePeriod {
		return
	}
	// A send interval can by itself leave too few active connections for paced rounds.
	if !l.isPaced && l.service.getSnapshot().hello.Credit.GetSendIntervalMs() == 0 {
		return
	}
	l.nextProbeAt = max(l.nextProbeAt, l.now-pollInterval) + gateway.ProbePeriod*time.Duration(len(l.service.loops))/gateway.ProbesPerPeriod
	acknowledgedBytes, pendingBytes, minRoundTrip := c.socket.ReadAcknowledgements()
	if acknowledgedBytes > 0 && pendingBytes <= gateway.SmallMessageBytes {
		c.isProbed = true
		deadline := l.service.readClock() + gateway.ProbeTimeout + 2*minRoundTrip
		l.probes = append(l.probes, probe{c, acknowledgedBytes + uint64(pendingBytes), deadline})
	}
}

func (l *socketLoop) checkProbes() {
	l.probes = slices.DeleteFunc(l.probes, func(p probe) bool {
		if l.now < p.deadline {
			return false
		}
		p.connection.isProbed = false
		if actualBytes, _, _ := p.connection.socket.ReadAcknowledgements(); actualBytes > 0 {
			isLate := actualBytes < p.expectedBytes
			l.addInput(input{run: func(core *gateway.Gateway) { core.ReportProbe(isLate) }}, false)
		}
		return true
	})
}
