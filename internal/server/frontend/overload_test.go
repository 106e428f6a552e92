package frontend

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// flood pipelines copies of request and returns how many were admitted.
func (c *testClient) flood(request *wire.Request, count int) (admittedCount int) {
	for range count {
		c.send(request)
	}
	rejections := c.receiveUntilPing()
	for _, response := range rejections {
		requireCode(c.t, wire.Code_OVERLOADED, response)
	}
	return count - len(rejections)
}

func TestFloodingClientsAreRejectedAndOthersAreNot(t *testing.T) {
	const maxRequests = 1024
	g := startGateway(t, Config{Limits: gateway.Limits{MaxBytesInFlight: maxRequests * wire.RequestOverheadBytes}}, nil)
	session := g.createSession()
	g.holdResponses()
	var flooder *testClient
	for range 20 {
		flooder = g.connect()
		require.Less(t, flooder.flood(newPut("/flood", nil), 500), 500)
	}
	require.Less(t, g.countHeld(), maxRequests)

	require.Equal(t, 5, g.connect().flood(newPut("/other", nil), 5))
	renewal := &wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{SessionIds: []uint64{session}}}}
	require.Positive(t, flooder.flood(newCloseSession(session), 500))
	require.Equal(t, 1, flooder.flood(renewal, 1))
}

func TestReadThatBlocksOnTheDiskDelaysNoOtherRequest(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	renewal := &wire.RenewSessions{SessionIds: []uint64{g.createSession()}}
	g.mutate(newPut("/cold", []byte("cold")))
	g.mutate(newPut("/hot", []byte("hot")))
	started, reportStart := context.WithCancel(t.Context())
	defer reportStart()
	unblocked, unblock := context.WithCancel(t.Context())
	defer unblock()
	g.store.beforeGet.Store(new(func(key []byte) {
		if bytes.HasSuffix(key, []byte("cold")) {
			reportStart()
			<-unblocked.Done()
		}
	}))
	c := g.connect()
	c.send(newGet("/cold"))
	<-started.Done()
	require.Nil(t, c.call(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renewal}}).Error)
	require.Equal(t, "hot", string(c.call(newGet("/hot")).GetFile().GetContent()))
	unblock()
	require.Equal(t, "cold", string(c.receive().GetFile().GetContent()))
}

func TestResponseOnAFullLinkWaitsOneIntervalForTheRestOfItsBatch(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	c := g.connect()
	require.NotNil(t, c.call(newWatch("/file", 0)).GetWatch())
	g.lateProbesPerRound.Store(gateway.ProbesPerPeriod)
	for c.credit.GetSendIntervalMs() == 0 {
		c.call(newPing())
	}
	g.holdResponses()
	start, interval := time.Now(), time.Duration(c.credit.SendIntervalMs)*time.Millisecond
	c.send(newPut("/file", nil))
	require.NotNil(t, c.receive().GetWatch())
	require.GreaterOrEqual(t, time.Since(start), interval)
}

func TestBatchBoundariesAreValidatedAndHaveNoReply(t *testing.T) {
	c := startGateway(t, Config{}, nil).connect()
	newBoundary := func(maxHoldMs uint32) *wire.Request {
		return &wire.Request{Operation: &wire.Request_BatchBoundary{BatchBoundary: &wire.BatchBoundary{MaxHoldMs: maxHoldMs}}}
	}
	c.send(newBoundary(wire.MaxBatchHoldMs))
	require.Nil(t, c.call(newPut("/file", nil)).Error)
	c.send(newBoundary(0))
	requireCode(t, wire.Code_INVALID_ARGUMENT, c.call(newBoundary(wire.MaxBatchHoldMs+1)))
}

func TestWatchQuota(t *testing.T) {
	g := startGateway(t, Config{Limits: gateway.Limits{MaxWatches: 10}}, nil)
	g.holdResponses()
	var admittedCounts []int
	for range 4 {
		admittedCounts = append(admittedCounts, g.connect().flood(newWatch("/", 0), 20))
	}
	require.Equal(t, []int{6, 3, 1, 0}, admittedCounts)
}

func TestSlowReaderOfRelayedLargeFilesGetsRetryableErrors(t *testing.T) {
	const readCount = 300
	g := startGateway(t, Config{}, nil)
	g.mutate(newPut("/large", make([]byte, wire.MaxFileSizeBytes)))
	c := g.connect()
	g.holdResponses()
	require.Equal(t, readCount, c.flood(newGet("/large"), readCount))
	g.releaseResponses()
	g.runOnLoop(func(*gateway.Gateway) {})
	require.LessOrEqual(t, g.service.Statistics().BufferedBytes, int64(16<<20))
	require.Len(t, g.connect().call(newGet("/large")).GetFile().GetContent(), wire.MaxFileSizeBytes)

	codeCounts := map[wire.Code]int{}
	for range readCount {
		codeCounts[c.receive().GetError().GetCode()]++
	}
	require.Len(t, codeCounts, 2)
	require.Equal(t, readCount, codeCounts[wire.Code_CODE_UNSPECIFIED]+codeCounts[wire.Code_OVERLOADED])
}

func TestBufferMemoryIsBoundedAcrossConnections(t *testing.T) {
	const limitBytes = 8 << 20
	g := startGateway(t, Config{Limits: gateway.Limits{MaxBufferedBytes: limitBytes}}, nil)
	healthy := g.connect()
	prefix := binary.BigEndian.AppendUint32(nil, wire.MaxClientFrameBytes)
	for range 50 {
		_, err := g.connect().socket.Write(prefix)
		require.NoError(t, err)
	}
	require.Nil(t, healthy.call(newPut("/file", nil)).Error)
	require.LessOrEqual(t, g.service.Statistics().BufferedBytes, int64(50*len(prefix)), "a length prefix allocates only itself")

	for range 30 {
		_, _ = g.connect().socket.Write(slices.Concat(prefix, make([]byte, 1<<20))) // fails after an eviction
	}
	waitUntil(t, "partial frames are evicted", func() bool {
		actual := g.service.Statistics()
		return actual.Connections <= 51+limitBytes>>20 && actual.BufferedBytes <= limitBytes
	})
	require.Nil(t, healthy.call(newPut("/file", nil)).Error)
}

func TestStalledBufferCannotDenyLargeResponsesForLong(t *testing.T) {
	t.Parallel()
	g := startGateway(t, Config{Limits: gateway.Limits{MaxBufferedBytes: 1 << 10}}, nil)
	g.mutate(newPut("/large", make([]byte, wire.MaxFileSizeBytes)))
	healthy := g.connect()
	stalled := g.connect()
	for range 200 {
		stalled.send(newGet("/large"))
	}
	require.Nil(t, healthy.call(newPut("/small", nil)).Error)
	require.Nil(t, healthy.call(newGet("/small")).Error)
	waitUntil(t, "the stalled connection is closed", func() bool { return g.service.Statistics().EvictedConnections == 1 })
	require.Nil(t, healthy.call(newGet("/large")).Error)
}

func TestPartialFrameCannotExhaustTheMemoryForLong(t *testing.T) {
	t.Parallel()
	const limitBytes, partialFrameBytes = 4 << 20, 64 << 10
	g := startGateway(t, Config{Limits: gateway.Limits{MaxBufferedBytes: limitBytes}}, nil)
	healthy := g.connect()
	// The frames stay below the limit at which a connection is evicted at once.
	for range limitBytes * 7 / 8 / partialFrameBytes {
		_, err := g.connect().socket.Write(append(binary.BigEndian.AppendUint32(nil, wire.MaxClientFrameBytes), make([]byte, partialFrameBytes)...))
		require.NoError(t, err)
	}
	waitUntil(t, "stalled connections are closed", func() bool {
		return g.service.Statistics().EvictedConnections > 0 && !g.service.isMemoryExhausted()
	})
	require.Nil(t, healthy.call(newPing()).Error)
}

func TestBadFramesGetClearErrors(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	for expectedMessage, input := range map[string][]byte{
		"frame is too large": {0xff, 0xff, 0xff, 0xff},
		"malformed request":  {0, 0, 0, 2, 0xff, 0xff},
		"tag must not be 0":  {0, 0, 0, 0},
	} {
		c := g.connect()
		_, err := c.socket.Write(input)
		require.NoError(t, err)
		require.Contains(t, c.receive().GetError().GetMessage(), expectedMessage)
		_, err = c.ReadFrame()
		require.ErrorIs(t, err, io.EOF)
	}
	c, revision := g.connect(), g.Position().Revision
	requireCode(t, wire.Code_INVALID_ARGUMENT, c.call(&wire.Request{}))
	requireCode(t, wire.Code_INVALID_ARGUMENT, c.call(newPut("relative", nil)))
	requireCode(t, wire.Code_TOO_LARGE, c.call(newPut("/file", make([]byte, wire.MaxFileSizeBytes+1))))
	require.Equal(t, revision, g.Position().Revision)
}

func TestOversizedRequestsAreRefusedBeforeDecoding(t *testing.T) {
	conditions := slices.Repeat([]*wire.Condition{{}}, 1_000_000)
	for _, request := range []*wire.Request{
		{Tag: 7, Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Conditions: conditions}}},
		{Tag: 7, Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{SessionIds: make([]uint64, 1_000_000)}}},
	} {
		frame, err := request.MarshalVT()
		require.NoError(t, err)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		decoded, failure := decodeRequest(frame)
		runtime.ReadMemStats(&after)
		require.Equal(t, wire.Code_TOO_LARGE, failure.GetCode())
		require.Equal(t, request.Tag, decoded.Tag)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(frame)))
	}
}

// FuzzDecodeRequest checks that the measurement of a frame agrees with its decoding.
func FuzzDecodeRequest(f *testing.F) {
	renewal := &wire.RenewSessions{SessionIds: slices.Repeat([]uint64{1 << 63}, wire.MaxRenewedSessions)}
	for _, request := range []*wire.Request{
		newPing(), newPut("/file", bytes.Repeat([]byte("x"), 100)), {Operation: &wire.Request_RenewSessions{RenewSessions: renewal}},
	} {
		request.Tag = 1
		frame, err := request.MarshalVT()
		require.NoError(f, err)
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		_, _ = measureRequest(frame)
		request, failure := decodeRequest(frame)
		if failure != nil || wire.ValidateRequest(request) != nil {
			return
		}
		canonical, err := request.MarshalVT()
		require.NoError(t, err)
		tag, failure := measureRequest(canonical)
		require.Nil(t, failure)
		require.Equal(t, request.Tag, tag)
	})
}

func TestConnectionLimitCountsBothProtocols(t *testing.T) {
	g := startGateway(t, Config{MaxConnections: 2}, nil)
	admitted := g.connect()
	httpSocket, err := net.Dial("tcp", g.serveHTTP(http.NotFound, nil))
	require.NoError(t, err)
	waitUntil(t, "the HTTP connection is accepted", func() bool { return g.service.Statistics().Connections == 2 })

	refused, hello, err := dialGateway(t, g.address, nil)
	require.NoError(t, err)
	require.Equal(t, wire.Code_OVERLOADED, hello.GetError().GetCode())
	require.Nil(t, admitted.call(newPing()).Error)

	require.NoError(t, refused.Close())
	require.NoError(t, httpSocket.Close())
	waitUntil(t, "a slot is free", func() bool { return g.service.Statistics().Connections == 1 })
	require.Nil(t, g.connect().call(newPing()).Error)
}

func TestIdleConnectionIsClosed(t *testing.T) {
	g := startGateway(t, Config{IdleTimeout: 100 * time.Millisecond}, nil)
	_, err := g.connect().ReadFrame()
	require.ErrorIs(t, err, io.EOF)
}
