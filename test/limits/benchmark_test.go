package limits

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/celltest"
	"github.com/rookline/lockcell/internal/localcell"
)

const (
	steadyCallInterval   = time.Millisecond
	memorySampleInterval = 10 * time.Millisecond
)

var countDivisor = flag.Int("limits.divisor", 1, "divide every count by this")

func BenchmarkLimits(b *testing.B) {
	for _, op := range operations {
		b.Run(op.name, func(b *testing.B) {
			if b.N > 1 {
				b.Fatal("the benchmark requires -benchtime 1x")
			}
			cell := celltest.Start(b, celltest.Options{})
			f := newFixture(b, cell, *countDivisor)
			run := op.prepare(f)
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
		})
	}
}

func TestOperationsCompleteBesideSteadyClients(t *testing.T) {
	const divisor = 256
	cell := celltest.Start(t, celltest.Options{})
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

// observer is the steady client of one replica, and samples that replica's memory.
type observer struct {
	client        *client.Client
	process       procfs.Proc
	lock          *client.Lock
	standby       *client.Session
	worstLatency  time.Duration
	residentBytes []int
}

// observeCell runs an observer for each replica during run.
func observeCell(tb testing.TB, cell *celltest.Cell, run func()) (observers []*observer) {
	tb.Helper()
	for _, replica := range cell.Replicas {
		observers = append(observers, newObserver(tb, replica))
	}
	running, stop := context.WithCancel(tb.Context())
	defer stop()
	var group errgroup.Group
	for _, o := range observers {
		require.NoError(tb, o.sampleMemory())
		group.Go(func() error { return repeatCall(running, memorySampleInterval, o.sampleMemory) })
		group.Go(func() error {
			return repeatCall(running, steadyCallInterval, func() error { return o.measureCalls(tb.Context()) })
		})
	}
	run()
	stop()
	require.NoError(tb, group.Wait())
	return observers
}

func repeatCall(running context.Context, interval time.Duration, call func() error) error {
	for ; ; time.Sleep(interval) {
		if err := call(); err != nil {
			return err
		}
		select {
		case <-running.Done():
			return nil
		default:
		}
	}
}

func newObserver(tb testing.TB, replica *localcell.Replica) *observer {
	tb.Helper()
	o, ctx := &observer{client: celltest.NewClient(tb, client.Config{PinnedEndpoint: replica.ClientAddress})}, celltest.NewContext(tb)
	holder, err := o.client.NewSession(ctx)
	require.NoError(tb, err)
	o.lock, err = holder.Acquire(ctx, fmt.Sprint("/steady/", holder.ID()))
	require.NoError(tb, err)
	o.standby, err = o.client.NewSession(ctx)
	require.NoError(tb, err)
	o.process, err = procfs.NewProc(replica.Process().ID())
	require.NoError(tb, err)
	return o
}

func (o *observer) sampleMemory() error {
	stat, err := o.process.Stat()
	o.residentBytes = append(o.residentBytes, stat.ResidentMemory())
	return err
}

// measureCalls times a write, a read, the queueing of a waiter, and a release until that waiter's grant.
func (o *observer) measureCalls(ctx context.Context) (err error) {
	startTime, held := time.Now(), o.lock
	finishCall := func() { o.worstLatency, startTime = max(o.worstLatency, time.Since(startTime)), time.Now() }
	if _, err = o.client.Put(ctx, held.Path(), nil, client.FencedBy(held)); err != nil {
		return err
	}
	finishCall()
	if _, err = o.client.Get(ctx, held.Path()); err != nil {
		return err
	}
	finishCall()
	var releaseErr error
	o.lock, err = o.standby.Acquire(ctx, held.Path(), client.OnQueued(func() {
		finishCall()
		releaseErr = held.Release(ctx)
	}))
	finishCall()
	o.standby = held.Session()
	return errors.Join(releaseErr, err)
}
