package latency

import (
	"context"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
)

// meanProbeInterval is randomized, so that the probes cannot stay in phase with a CPU quota's period.
const meanProbeInterval = 100 * time.Millisecond

// RunProbes samples the lateness of a timer and the clients' send interval, until ctx ends. The node loop cannot
// measure its own stalls, because it does not know when the messages that wake it have arrived.
func (m *Monitor) RunProbes(ctx context.Context, getSendInterval func() time.Duration) {
	for {
		startedAt, interval := m.readClock(), clock.AddJitter(meanProbeInterval)
		if clock.Sleep(ctx, interval) != nil {
			return
		}
		now := m.readClock()
		m.recordTimerLateness(now, now-startedAt-interval)
		sendInterval := getSendInterval()
		m.pacing.recordDelay(now, sendInterval)
		if sendInterval > 0 {
			m.pacingSeconds.Add((now - startedAt).Seconds())
		}
	}
}

func (m *Monitor) recordTimerLateness(now, lateness time.Duration) {
	m.stalls.recordDelay(now, lateness)
	if lateness > slowThreshold {
		m.stallSeconds.Observe(lateness.Seconds())
	}
}
