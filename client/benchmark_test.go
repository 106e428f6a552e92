package client_test

import (
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/client/cache"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	b.Helper()
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOperations measures one client of a local cell. cpu-ns/op is the client's CPU time alone.
func BenchmarkOperations(b *testing.B) {
	ctx := b.Context()
	c := celltest.NewClient(b, client.Config{Endpoints: celltest.Start(b, celltest.Options{InjectsFaults: true}).Endpoints()})
	session, err := c.NewSession(ctx)
	require.NoError(b, err)
	small, large, files := make([]byte, 256), make([]byte, client.MaxFileSizeBytes), cache.New(c, 1<<20)
	require.NoError(b, getError(c.Commit(ctx, new(client.Transaction).Put("/small", small).Put("/large", large))))
	for _, operation := range []struct {
		name string
		run  func(path string) error
	}{
		{"Get", func(string) error { return getError(c.Get(ctx, "/small")) }},
		{"GetLarge", func(string) error { return getError(c.Get(ctx, "/large")) }},
		{"GetLargeCached", func(string) error { return getError(files.Get(ctx, "/large")) }},
		{"Put", func(path string) error { return getError(c.Put(ctx, path, small)) }},
		{"AcquireAndRelease", func(path string) error {
			lock, err := session.Acquire(ctx, path)
			if err != nil {
				return err
			}
			return lock.Release(ctx)
		}},
	} {
		for _, goroutineCount := range []int{1, 1024} {
			b.Run(fmt.Sprintf("%s/goroutines=%d", operation.name, goroutineCount), func(b *testing.B) {
				runConcurrently(b, goroutineCount, operation.run)
			})
		}
	}
}

// runConcurrently calls operation b.N times, with one path for each goroutine.
func runConcurrently(b *testing.B, goroutineCount int, operation func(path string) error) {
	b.Helper()
	b.ReportAllocs()
	var startedCount atomic.Int64
	var goroutines errgroup.Group
	startCPUTime := getProcessCPUTime(b)
	for index := range goroutineCount {
		goroutines.Go(func() (err error) {
			for path := fmt.Sprint("/", index); err == nil && startedCount.Add(1) <= int64(b.N); {
				err = operation(path)
			}
			return err
		})
	}
	require.NoError(b, goroutines.Wait())
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
}

// BenchmarkIdleClient reports the footprint of a client that has one session and both connections.
func BenchmarkIdleClient(b *testing.B) {
	const clientCount = 300
	endpoints := celltest.Start(b, celltest.Options{InjectsFaults: true}).Endpoints()
	measureFootprint := func() (usedBytes, goroutineCount float64) {
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return float64(memory.HeapAlloc + memory.StackInuse), float64(runtime.NumGoroutine())
	}
	for b.Loop() {
		startBytes, startCount := measureFootprint()
		for range clientCount {
			require.NoError(b, getError(celltest.NewClient(b, client.Config{Endpoints: endpoints}).NewSession(b.Context())))
		}
		time.Sleep(3 * standbyDialTime)
		usedBytes, goroutineCount := measureFootprint()
		b.ReportMetric((usedBytes-startBytes)/clientCount, "B/client")
		b.ReportMetric((goroutineCount-startCount)/clientCount, "goroutines/client")
	}
}
