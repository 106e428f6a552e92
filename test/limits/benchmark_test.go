package limits

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/test/steadyclient"
)

const memorySampleInterval = 10 * time.Millisecond

var countDivisor = flag.Int("limits.divisor", 1, "divide every count by this")

func TestMain(m *testing.M) { steadyclient.RunMain(m) }

func BenchmarkLimits(b *testing.B) {
	for _, op := range operations {
		b.Run(op.name, func(b *testing.B) { measureOperation(b, op.prepare) })
	}
}

// measureOperation runs the result of prepare on a new cell, and reports the metrics.
func measureOperation(b *testing.B, prepare func(*fixture) func()) {
	b.Helper()
	if b.N > 1 {
		b.Fatal("the benchmark requires -benchtime 1x")
	}
	cell := celltest.Start(b, celltest.Options{InjectsFaults: true})
	f := newFixture(b, cell, *countDivisor)
	run := prepare(f)
	observers := observeCell(b, cell, func() {
		b.ResetTimer()
		run()
		b.StopTimer()
	})
	for _, o := range observers {
		f.recordMaximum("worst-ms", o.worstLatency.Seconds()*1000)
		f.recordMaximum("peak-MiB", float64(slices.Max(o.residentBytes)>>20))
		f.recordMaximum("growth-MiB", float64((slices.Max(o.residentBytes)-o.residentBytes[0])>>20))
	}
	for unit, value := range f.metrics {
		b.ReportMetric(value, unit)
	}
}

func TestOperationsCompleteBesideSteadyClients(t *testing.T) {
	const divisor = 256
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	for _, op := range operations {
		if op.awaitsExpiry {
			continue
		}
		t.Run(op.name, func(t *testing.T) {
			for _, o := range observeCell(t, cell, op.prepare(newFixture(t, cell, divisor))) {
				require.Positive(t, o.worstLatency)
				require.Positive(t, slices.Min(o.residentBytes))
			}
		})
	}
}

// observer holds the latency of one replica's steady client, and samples that replica's memory.
type observer struct {
	process       procfs.Proc
	stopClient    func() steadyclient.Result
	worstLatency  time.Duration
	residentBytes []int
}

// observeCell runs an observer for each replica during run.
func observeCell(tb testing.TB, cell *celltest.Cell, run func()) (observers []*observer) {
	tb.Helper()
	running, stop := context.WithCancel(tb.Context())
	defer stop()
	var group errgroup.Group
	for _, replica := range cell.Replicas {
		process, err := procfs.NewProc(replica.Process().ID())
		require.NoError(tb, err)
		o := &observer{process: process, stopClient: steadyclient.Start(tb, replica.ClientAddress)}
		require.NoError(tb, o.sampleMemory())
		group.Go(func() (err error) {
			for err == nil && running.Err() == nil {
				time.Sleep(memorySampleInterval)
				err = o.sampleMemory()
			}
			return err
		})
		observers = append(observers, o)
	}
	run()
	stop()
	for _, o := range observers {
		o.worstLatency = o.stopClient().WorstCall
	}
	require.NoError(tb, group.Wait())
	return observers
}

func (o *observer) sampleMemory() error {
	stat, err := o.process.Stat()
	o.residentBytes = append(o.residentBytes, stat.ResidentMemory())
	return err
}
