package workload

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
)

// BenchmarkSchedulingLag compares the scheduler's timerfd with the Go runtime's timers.
func BenchmarkSchedulingLag(b *testing.B) {
	const interval = 370 * time.Microsecond
	for name, runArrivals := range map[string]func(start, end time.Duration, arrive func(time.Duration)){
		"timerfd": func(start, end time.Duration, arrive func(time.Duration)) {
			s := newScheduler()
			s.endAt(end)
			s.addArrivals(start, func() time.Duration { return interval }, arrive)
			require.NoError(b, s.run())
		},
		"sleep": func(start, end time.Duration, arrive func(time.Duration)) {
			for intended := start; intended < end; intended += interval {
				time.Sleep(intended - clock.Now())
				arrive(intended)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			var lags []time.Duration
			start := clock.Now()
			runArrivals(start, start+time.Duration(b.N)*interval, func(intended time.Duration) { lags = append(lags, clock.Now()-intended) })
			slices.Sort(lags)
			b.ReportMetric(float64(lags[len(lags)/2].Microseconds()), "p50-lag-us")
			b.ReportMetric(float64(lags[len(lags)*99/100].Microseconds()), "p99-lag-us")
		})
	}
}
