package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// startLateLargeWrite returns a write whose gateway has answered only probes for several stall delays.
func startLateLargeWrite(t *testing.T) (f *fleet, active *modelGateway, write *Call) {
	t.Helper()
	f, c, active := newSingleClient()
	active.extraDelay = time.Minute
	operations := []*wire.FileOperation{{Content: make([]byte, wire.LargeWriteBytes)}}
	write = c.startCall(&wire.Request{
		Id:        &wire.RequestId{SessionId: 1, Number: 1},
		Operation: &wire.Request_Transaction{Transaction: &wire.Transaction{Operations: operations}},
	})
	f.runFor(3 * stallFactor * minProbeDelay)
	require.Equal(t, 1, write.copies.InFlightCount())
	require.Nil(t, write.Response)
	return f, active, write
}

func TestLateLargeWriteIsHedgedWhenItsGatewayFallsSilent(t *testing.T) {
	f, active, write := startLateLargeWrite(t)
	active.pausedUntil = f.now + time.Minute
	f.runFor(2 * stallFactor * minProbeDelay)
	require.NotNil(t, write.Response)
}

func TestLateLargeWriteIsHedgedWhenASmallerCallIsLateToo(t *testing.T) {
	f, _, write := startLateLargeWrite(t)
	f.clients[0].startCall(newRead())
	f.runFor(3 * stallFactor * minProbeDelay)
	require.NotNil(t, write.Response)
}

func TestSmallWriteIsHedgedOnlyAfterTheWriteBacklogOfItsGateway(t *testing.T) {
	f, c, active := newSingleClient()
	active.extraDelay = time.Minute
	active.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20, HasWriteBacklog: true}
	write := c.startCall(newWrite())
	f.runFor(3 * stallFactor * minProbeDelay)
	require.Equal(t, 1, write.copies.InFlightCount())
	require.Nil(t, write.Response)

	active.credit = &wire.Credit{WindowBytes: 1 << 20, ReservedWindowBytes: 1 << 20}
	active.setStatus(active.status) // A gateway that completes nothing pushes the end of its backlog.
	f.runFor(3 * stallFactor * minProbeDelay)
	require.NotNil(t, write.Response)
}
