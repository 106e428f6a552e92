package lockcelldriver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestSharedBackoffSpacesRetriesUntilReset(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const callCount = 100
		var backoff sharedBackoff
		var retryCount atomic.Int64
		for range callCount {
			go func() {
				backoff.waitForRetry(t.Context(), time.Second)
				retryCount.Add(1)
			}()
		}
		synctest.Wait()
		require.EqualValues(t, 1, retryCount.Load())
		time.Sleep(10 * time.Second)
		require.InDelta(t, 20, retryCount.Load(), 6)
		backoff.reset()
		synctest.Wait()
		require.EqualValues(t, callCount, retryCount.Load())
	})
}
