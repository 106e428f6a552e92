package client_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestLatencyIsNormalAsSoonAsAFaultHasEnded(t *testing.T) {
	for name, startFault := range map[string]func(*fixture){
		"outage":   func(f *fixture) { f.cell.Suspend(4 * time.Second) },
		"overload": func(f *fixture) { failFirstCopies(f, 10, wire.Code_OVERLOADED) },
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				f := newFixture(t)
				startFault(f)
				f.measureRead()
				for range 5 {
					require.Zero(t, f.measureRead())
				}
			})
		})
	}
}

// The primary moves from the client's region to a distant one.
func TestClientAddsNothingToALastingRiseInLatency(t *testing.T) {
	const latency = 900 * time.Millisecond
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		require.Zero(t, f.measureRead())
		f.network.SetFilter(func(m message) bool {
			if isOperation(m) {
				time.AfterFunc(latency, m.Deliver)
			}
			return !isOperation(m)
		})
		for range 20 {
			require.Equal(t, latency, f.measureRead())
		}
	})
}

// The cell takes 1 ms for each round of reads. The durations are virtual, so they consist only of waits.
func TestConcurrentLargeReadsDelayNeitherEachOtherNorASmallWrite(t *testing.T) {
	const readerCount, maxDelay = 100, 50 * time.Millisecond
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.putFile("/large", strings.Repeat("x", client.MaxFileSizeBytes))
		ctx := f.getContext()
		for range 2 {
			startTime := time.Now()
			f.cell.Suspend(time.Millisecond)
			var readers errgroup.Group
			for range readerCount {
				readers.Go(func() error { return getError(f.Get(ctx, "/large")) })
			}
			synctest.Wait()
			f.putFile("/small", "")
			require.NoError(t, readers.Wait())
			require.Less(t, time.Since(startTime), maxDelay)
		}
	})
}

func TestReleaseDoesNotWaitForAFullRequestWindow(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		lock := f.acquireLock("/lock")
		f.network.Withhold(func(m message) bool { return isWriteReply(m) && m.Request.GetId().GetNumber() == 2 })
		var writers sync.WaitGroup
		defer writers.Wait()
		defer f.Abort()
		for index := range 16 {
			writers.Go(func() {
				for err := error(nil); err == nil; {
					_, err = f.Put(t.Context(), fmt.Sprint("/", index), nil, client.InSession(lock.Session()))
				}
			})
		}
		synctest.Wait()
		require.NoError(t, lock.Release(f.newContext(100*time.Millisecond)))
	})
}

const linkQueueDelay = 80 * time.Millisecond

// imposeSendInterval delivers m with the credit and the delay of a gateway whose link is full.
func imposeSendInterval(m message) (shouldDeliver bool) {
	if m.Response != nil {
		m.Response.Credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, SendIntervalMs: 1600}
		time.AfterFunc(linkQueueDelay, m.Deliver)
	}
	return m.Response == nil
}

func TestRequestWaitsForTheSendIntervalOnlyHalfwayToItsDeadline(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := clienttest.StartCell(t)
		f := connect(t, cell, client.Config{PinnedEndpoint: cell.Endpoints[0]})
		f.measureRead()
		f.network.SetFilter(imposeSendInterval)
		f.measureRead()
		startTime := time.Now()
		require.NoError(t, getError(f.GetLock(f.newContext(200*time.Millisecond), "/any")))
		require.Equal(t, 100*time.Millisecond+linkQueueDelay, time.Since(startTime))
		require.Equal(t, 1600*time.Millisecond, f.measureRead())
	})
}

// One message renews both sessions, and its deadline is that of the longer lease.
func TestCongestionKeepsASessionWithTheMinimumLeaseSafe(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.createSession()
		_, err := f.NewSession(f.getContext(), client.WithLease(wire.MinSessionLease))
		require.NoError(t, err)
		f.network.SetFilter(func(m message) bool {
			if isOperation(m) {
				m.ReplyWithError(wire.Code_OVERLOADED)
				return false
			}
			return imposeSendInterval(m)
		})
		requireClass(t, getError(f.GetLock(f.newContext(30*time.Second), "/any")), client.ErrNotExecuted)
		for _, event := range f.recorder.Events().Sessions {
			require.Equal(t, client.SessionSafe, event.State)
		}
	})
}
