package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newBatchBoundary(maxHoldMs uint32) *wire.Request {
	return &wire.Request{Operation: &wire.Request_BatchBoundary{BatchBoundary: &wire.BatchBoundary{MaxHoldMs: maxHoldMs}}}
}

func TestBatchHoldsResponsesUntilTheLastOrItsTimeLimit(t *testing.T) {
	const maxHoldMs = 100
	g := startGateway(t, Config{}, nil)
	c := g.connect()
	g.holdResponses()
	startTime := time.Now()
	c.send(newBatchBoundary(maxHoldMs))
	pingTag, readTag := c.send(newPing()), c.send(newGet("/absent"))
	c.send(newBatchBoundary(0))
	require.Equal(t, pingTag, c.receive().Tag)
	require.GreaterOrEqual(t, time.Since(startTime), maxHoldMs*time.Millisecond)

	batch := &g.service.listConnections()[0].batch
	g.waitForHeld(1)
	require.NotNil(t, batch.timer.Load())
	g.releaseResponses()
	require.Equal(t, readTag, c.receive().Tag)
	waitUntil(t, "the last response ends the batch", func() bool { return batch.timer.Load() == nil })
}

func TestRequestOutsideABatchEndsTheHold(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	c := g.connect()
	g.holdResponses()
	start, end := newBatchBoundary(wire.MaxBatchHoldMs), newBatchBoundary(0)
	for _, request := range []*wire.Request{end, start, start, newGet("/a"), end, end, newGet("/b")} {
		c.send(request)
	}
	g.waitForHeld(2)
	batch := &g.service.listConnections()[0].batch
	require.Nil(t, batch.timer.Load())
	require.EqualValues(t, 2, batch.unansweredCount.Load())
	g.releaseResponses()
}

func TestBatchHoldOutsideItsBoundsIsRejected(t *testing.T) {
	c := startGateway(t, Config{}, nil).connect()
	requireCode(t, wire.Code_INVALID_ARGUMENT, c.call(newBatchBoundary(wire.MinBatchHoldMs-1)))
	requireCode(t, wire.Code_INVALID_ARGUMENT, c.call(newBatchBoundary(wire.MaxBatchHoldMs+1)))
}
