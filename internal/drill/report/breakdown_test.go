package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/history"
)

func TestSplitsTypicalAndSlowestOperations(t *testing.T) {
	run, records := newSampledRun(1)
	for index := range records {
		if record := &records[index]; record.Class == history.ClassRead {
			// Two of three reads have a tick of the member's kernel.
			tick := time.Duration(index%4/2) * 600 * time.Microsecond
			record.Breakdown = &history.Breakdown{
				history.PartQueue:    tick,
				history.PartNetwork:  500*time.Microsecond - tick,
				history.PartQuorum:   500 * time.Microsecond,
				history.PartFailover: record.Completed - record.Intended - time.Millisecond,
			}
		}
	}
	run.Expectations = parseExpectation(t, "latency_breakdown_ms.write.slowest.sync < 5")
	r, _ := generateReport(t, run, records)
	requireMetrics(t, r, map[string]float64{
		"latency_breakdown_ms.read.count": 7500, "latency_breakdown_ms.read.typical.total": 1,
		"latency_breakdown_ms.read.typical.queue": 0.4, "latency_breakdown_ms.read.typical.network": 0.1,
		"latency_breakdown_ms.read.typical.failover": 0, "latency_breakdown_ms.read.slowest.failover": 179,
		"timers.fault.free.latency_breakdown_ms.read.slowest.total": 1,
	})
	require.Equal(t, VerdictInconclusive, r.Expectations[0].Verdict)
	require.Regexp(
		t,
		`total +network +queue +failover +quorum\nread, typical +1 +0.10 +0.40 +0 +0.50\n`,
		formatSummary(r),
	)
	run.Files = nil
	require.Contains(t, loadSections(t, run, records)["limits"], "read, slowest 1% 7500 180 ")
}
