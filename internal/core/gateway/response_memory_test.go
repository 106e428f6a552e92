package gateway

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const largeLockBytes = wire.MaxPageSize * wire.MaxLockValueBytes

func (g *testGateway) createLargeLock() {
	for range wire.MaxPageSize {
		acquire := &wire.Acquire{Path: "/large", SessionId: g.createSession(), Mode: wire.LockMode_SHARED, Value: make([]byte, wire.MaxLockValueBytes)}
		g.mutate(&wire.Request{Operation: &wire.Request_Acquire{Acquire: acquire}})
	}
}

func newGetLock(path string) *wire.Request {
	return &wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: path}}}
}

type socketOfHost struct {
	net.Conn
	hostNumber int
}

func (s socketOfHost) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(s.hostNumber))}
}

func TestLargeHTTPResponsesAreAdmittedAtTheirSize(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.createLargeLock()
	for _, newRequest := range []func() *wire.Request{
		func() *wire.Request { return newGetLock("/large") },
		func() *wire.Request {
			return &wire.Request{Operation: &wire.Request_ListLocks{ListLocks: &wire.ListLocks{Path: "/"}}}
		},
	} {
		// No handler returns before finishHandlers.
		ctx, finishHandlers := context.WithCancel(t.Context())
		execute := func(hostNumber int, request *wire.Request) *wire.Response {
			return g.service.Execute(WithConnection(ctx, socketOfHost{hostNumber: hostNumber}), request, nil)
		}
		var admittedCounts [10]int
		totalCount := 0
		for hostNumber := range admittedCounts {
			for range 12 {
				if response := execute(hostNumber, newRequest()); response.Error != nil {
					requireCode(t, wire.Code_OVERLOADED, response)
				} else {
					admittedCounts[hostNumber]++
					totalCount++
				}
			}
		}
		require.Less(t, totalCount*largeLockBytes, DefaultMaxBufferedBytes)
		require.Positive(t, admittedCounts[1], "the first host leaves room for others")
		require.Nil(t, execute(0, newGetLock("/small")).Error)
		require.Nil(t, execute(0, newPut("/file", nil)).Error)
		finishHandlers()
		waitUntil(t, "the reservations are released", func() bool { return g.service.Statistics().BufferedBytes == 0 })
	}
}

// occupyBufferMemory stands in for the unsent responses of many other connections.
func (g *testGateway) occupyBufferMemory() (release func()) {
	g.service.memory.Add(DefaultMaxBufferedBytes)
	return func() { g.service.memory.Add(-DefaultMaxBufferedBytes) }
}

func TestLargeFramedResponseIsRefusedWhileTheMemoryIsExhausted(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.createLargeLock()
	c := g.connect()
	release := g.occupyBufferMemory()
	large, small := c.call(newGetLock("/large")), c.call(newGetLock("/small"))
	release()
	requireCode(t, wire.Code_OVERLOADED, large)
	require.Nil(t, small.Error)
	require.Len(t, c.call(newGetLock("/large")).GetLock().GetHolders(), wire.MaxPageSize)
}

func TestReadsOfALargeLockRunAsListings(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.createLargeLock()
	c := g.connect()
	require.Nil(t, c.call(newGetLock("/large")).Error)
	g.holdResponses()
	admittedCount := c.flood(newGetLock("/large"), 1000)
	require.Less(t, admittedCount, 1000)
	g.waitForHeld(maxConcurrentListings)
	require.Equal(t, 1, c.flood(newGetLock("/small"), 1))
	require.Equal(t, maxConcurrentListings+1, g.countHeld())
}

// delayingBackend executes each read of SubmitRead when the test calls the function in reads.
type delayingBackend struct {
	*testGateway
	reads chan func() (isExecuted bool)
}

func (b delayingBackend) SubmitRead(request *wire.Request, caller *wire.Caller, receiver Receiver, done func(*wire.Response)) {
	b.reads <- func() bool {
		if err := receiver.CheckBacklog(); err != nil {
			done(&wire.Response{Error: err})
			return false
		}
		b.Submit(request, caller, done)
		return true
	}
}

func TestFirstBurstOfLargeReadsMovesToTheListings(t *testing.T) {
	const readCount = 3
	backend := delayingBackend{startGateway(t, Config{}, nil), make(chan func() bool, readCount)}
	backend.createLargeLock()
	_, address := startService(t, backend, Config{}, nil)
	c := connect(t, address, nil)
	require.Equal(t, readCount, c.flood(newGetLock("/large"), readCount))
	for index := range readCount {
		require.Equal(t, index == 0, (<-backend.reads)())
		require.Len(t, c.receive().GetLock().GetHolders(), wire.MaxPageSize)
	}
}

func TestStalledBufferCannotDenyLargeResponsesForLong(t *testing.T) {
	g := startGateway(t, Config{MaxBufferedBytes: 4 << 20}, nil)
	g.mutate(newPut("/large", make([]byte, wire.MaxFileSizeBytes)))
	healthy := g.connect()
	_, err := g.connect().socket.Write(append([]byte{0, 0x3f, 0, 0}, make([]byte, 3<<20)...)) // A partial frame
	require.NoError(t, err)
	waitUntil(t, "the memory is exhausted", g.service.isMemoryExhausted)
	waitUntil(t, "the stalled connection is closed", func() bool { return g.service.Statistics().BufferedBytes == 0 })
	require.Nil(t, healthy.call(newGet("/large")).Error)
	require.EqualValues(t, 1, g.service.Statistics().EvictedConnections)
}

func TestLargeWatchBatchIsChargedWhileItIsSent(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	watch := newWatch("/", g.Position().Revision)
	transaction := &wire.Transaction{}
	for index := range wire.MaxTransactionOperations {
		transaction.Operations = append(transaction.Operations, &wire.FileOperation{Kind: wire.FileOperation_PUT, Path: fmt.Sprintf("/%01000d", index)})
	}
	g.mutate(&wire.Request{Operation: &wire.Request_Transaction{Transaction: transaction}})
	err := g.service.Stream(WithConnection(t.Context(), socketOfHost{}), watch, nil, func(response *wire.Response) error {
		if len(response.GetWatch().GetEvents()) == 0 {
			return nil
		}
		require.GreaterOrEqual(t, g.service.Statistics().BufferedBytes, int64(response.SizeVT()))
		return context.Canceled
	})
	require.ErrorIs(t, err, context.Canceled)
}
