package overload

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// BenchmarkOneClientReadingALargeFile reports the time of a read, and the latency of the same client's small writes.
func BenchmarkOneClientReadingALargeFile(b *testing.B) {
	c := celltest.NewClient(b,
		client.Config{Endpoints: celltest.Start(b, celltest.Options{InjectsFaults: true}).Endpoints()})
	_, err := c.Put(b.Context(), "/large", make([]byte, wire.MaxFileSizeBytes))
	require.NoError(b, err)
	for _, goroutineCount := range []int{16, 32, 100} {
		b.Run(fmt.Sprint("goroutines=", goroutineCount), func(b *testing.B) {
			var startedCount atomic.Int64
			readers, ctx := errgroup.WithContext(b.Context())
			for range goroutineCount {
				readers.Go(func() (err error) {
					for err == nil && startedCount.Add(1) <= int64(b.N) {
						_, err = c.Get(ctx, "/large")
					}
					return err
				})
			}
			writeCount := 0
			for ; writeCount == 0 || startedCount.Load() < int64(b.N) && ctx.Err() == nil; writeCount++ {
				_, err := c.Put(b.Context(), "/small", nil)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(time.Millisecond)/float64(writeCount), "mean-write-ms")
			require.NoError(b, readers.Wait())
		})
	}
}
