package handoff

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestTaskRunsInlineOnlyWhileItIsShort(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var wakeupCount atomic.Int64
		scheduler := NewScheduler(func() { wakeupCount.Add(1) })
		defer scheduler.Close()
		durations, results := make(chan time.Duration, 1), make(chan bool, 1)
		task := &Task{}
		task.Run = func() bool {
			time.Sleep(<-durations)
			results <- task.IsInline()
			return true
		}
		runTask := func(duration time.Duration, runCount int) (wasInline bool) {
			for range runCount {
				previousCount := wakeupCount.Load()
				durations <- duration
				scheduler.Start(task)
				needsRound := scheduler.RunInline()
				wasInline = <-results
				synctest.Wait()
				require.Equal(t, wasInline, needsRound)
				require.Equal(t, wasInline, wakeupCount.Load() == previousCount, "only a run beside the loop wakes it")
			}
			return wasInline
		}
		require.True(t, runTask(time.Second, 1))
		require.True(t, runTask(0, 1), "one long run decides nothing")
		require.False(t, runTask(2*maxInlineDuration, 10))
		require.True(t, runTask(0, 10))
	})
}

func TestStalledTaskKeepsItsGoroutineAndLosesNoStart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		scheduler := NewScheduler(func() {})
		defer scheduler.Close()
		released, resumed := make(chan struct{}), make(chan struct{})
		var stalledRunCount, otherRunCount atomic.Int64
		stalled := &Task{Run: func() bool {
			stalledRunCount.Add(1)
			<-released
			return false
		}}
		other := &Task{Run: func() bool { return otherRunCount.Add(1) > 0 }}
		var hasReturned atomic.Bool
		go scheduler.WatchForStalls(ctx, func() { close(resumed) })
		go func() {
			scheduler.Start(stalled)
			scheduler.Start(other)
			scheduler.RunInline()
			hasReturned.Store(true)
		}()
		startedAt := time.Now()
		<-resumed // This goroutine is the loop from here on.
		require.LessOrEqual(t, time.Since(startedAt), 2*stallCheckInterval)

		scheduler.Start(stalled)
		require.True(t, scheduler.RunInline())
		synctest.Wait()
		require.EqualValues(t, 1, otherRunCount.Load())
		require.EqualValues(t, 1, stalledRunCount.Load(), "runs never overlap")

		close(released)
		synctest.Wait()
		require.EqualValues(t, 2, stalledRunCount.Load())
		require.True(t, stalled.IsIdle())
		require.False(t, hasReturned.Load(), "only one goroutine continues the loop")
	})
}
