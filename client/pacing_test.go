package client_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/clienttest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

// countingConn counts writes, each of which would be a packet.
type countingConn struct {
	net.Conn
	writeCount *atomic.Int64
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func newCountingFixture(t *testing.T) (f *fixture, writeCount *atomic.Int64) {
	t.Helper()
	cell := clienttest.StartCell(t)
	f, writeCount = &fixture{t: t, cell: cell, network: clienttest.NewNetwork(cell.Dial)}, &atomic.Int64{}
	var err error
	f.Client, err = client.New(f.getContext(), client.Config{
		Endpoints: cell.Endpoints,
		Dialer: func(ctx context.Context, endpoint string) (net.Conn, error) {
			socket, err := f.network.Dial(ctx, endpoint)
			return countingConn{socket, writeCount}, err
		},
	})
	require.NoError(t, err)
	t.Cleanup(f.Abort)
	time.Sleep(standbyDialTime)
	require.Zero(t, f.measureRead())
	return f, writeCount
}

// Every packet of a client makes a gateway send at least one, on the link that consensus uses too.
func TestCongestedCellGetsFewerPacketsThanRequests(t *testing.T) {
	const readInterval, congestionDuration = 200 * time.Millisecond, time.Minute
	for name, congest := range map[string]func(message){
		"overloaded": func(m message) { m.ReplyWithError(wire.Code_OVERLOADED) },
		"slow":       func(m message) { time.AfterFunc(900*time.Millisecond, m.Deliver) },
		"no primary": func(m message) { time.AfterFunc(10*time.Second, func() { m.ReplyWithError(wire.Code_UNAVAILABLE) }) },
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				f, writeCount := newCountingFixture(t)
				f.network.SetFilter(func(m message) bool {
					if isOperation(m) {
						congest(m)
					}
					return !isOperation(m)
				})
				readCount := int(congestionDuration / readInterval)
				congestedWriteCount := make(chan int64, 1)
				time.AfterFunc(congestionDuration, func() {
					f.network.SetFilter(nil)
					congestedWriteCount <- writeCount.Load()
				})
				readConcurrently(f, readCount, readInterval)
				require.Less(t, <-congestedWriteCount, int64(readCount/3))

				readConcurrently(f, 50, readInterval)
				require.Zero(t, f.measureRead()+f.measureRead(), "the pacing has ended 10 s later")
			})
		})
	}
}

func TestPacedRequestLeavesBeforeItsDeadline(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f, _ := newCountingFixture(t)
		failFirstCopies(f, 5, wire.Code_OVERLOADED)
		f.measureRead()
		startTime := time.Now()
		require.NoError(t, getError(f.GetLock(f.newContext(100*time.Millisecond), "/any")))
		require.Equal(t, 50*time.Millisecond, time.Since(startTime))
	})
}

// A gateway of the first release answers a BatchBoundary as it does any unknown operation.
func TestPacingWorksWithAGatewayThatRejectsBatches(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f, _ := newCountingFixture(t)
		boundaryCount := 0
		f.network.SetFilter(func(m message) bool {
			if m.IsRequest() && m.Request.GetBatchBoundary() != nil {
				boundaryCount++
				m.ReplyWithError(wire.Code_INVALID_ARGUMENT)
				return false
			}
			return true
		})
		f.cell.Suspend(3 * time.Second)
		readConcurrently(f, 50, 200*time.Millisecond)
		f.network.SetFilter(nil)
		require.Positive(t, boundaryCount)
	})
}

// refuseOperations answers every operation with OVERLOADED, as a gateway does for a client that floods it.
func refuseOperations(m message) (shouldDeliver bool) {
	if isOperation(m) {
		m.ReplyWithError(wire.Code_OVERLOADED)
	}
	return !isOperation(m)
}

// One message renews both sessions, and its deadline is that of the longer lease.
func TestPacingKeepsASessionWithTheMinimumLeaseSafe(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		f.createSession()
		_, err := f.NewSession(f.getContext(), client.WithLease(wire.MinSessionLease))
		require.NoError(t, err)
		f.network.SetFilter(refuseOperations)
		requireClass(t, getError(f.GetLock(f.newContext(30*time.Second), "/any")), client.ErrNotExecuted)
		for _, event := range f.recorder.Events().Sessions {
			require.Equal(t, client.SessionSafe, event.State)
		}
	})
}

func TestPacingEndsWhileTheClientIsIdle(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		failFirstCopies(f, 10, wire.Code_OVERLOADED)
		f.measureRead()
		time.Sleep(2 * time.Minute)
		require.Zero(t, f.measureRead()+f.measureRead())
	})
}

// The primary moves from the client's region to a distant one.
func TestPacingEndsAfterALastingRiseInLatency(t *testing.T) {
	const latency = 450 * time.Millisecond
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		require.Zero(t, f.measureRead())
		f.network.SetFilter(func(m message) bool {
			if isOperation(m) {
				time.AfterFunc(latency, m.Deliver)
			}
			return !isOperation(m)
		})
		for startTime := time.Now(); time.Since(startTime) < 75*time.Second; {
			f.measureRead()
		}
		require.Equal(t, 2*latency, f.measureRead()+f.measureRead())
	})
}

// A request that missed its batch would wait for the next, and that wait would count as congestion.
func TestPacedRequestsStayInsideTheirBatch(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFixture(t)
		failFirstCopies(f, 10, wire.Code_OVERLOADED)
		f.measureRead()
		isInBatch := map[string]bool{}
		var outsideCount atomic.Int64
		f.network.SetFilter(func(m message) bool {
			if boundary := m.Request.GetBatchBoundary(); boundary != nil {
				isInBatch[m.Endpoint] = boundary.GetMaxHoldMs() != 0
			} else if isOperation(m) && !isInBatch[m.Endpoint] {
				outsideCount.Add(1)
			}
			return refuseOperations(m)
		})
		for range 100 {
			ctx := f.newContext(10 * time.Millisecond)
			for range 100 {
				// The window does not limit this operation.
				request := &wire.Request{Operation: &wire.Request_GetStatus{GetStatus: &wire.GetStatus{}}}
				go func() { _, _ = f.Execute(ctx, request) }()
			}
			time.Sleep(3 * time.Second)
		}
		require.Zero(t, outsideCount.Load())
	})
}
