package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/clientcore"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestBreakdownAddsUpToLatency(t *testing.T) {
	const us = time.Microsecond
	var meter breakdownMeter
	require.Nil(t, meter.finish(time.Second))
	meter.addRequest(&clientcore.CallTiming{Pacing: 1 * us, RoundTrip: 20 * us})
	meter.addRequest(&clientcore.CallTiming{Pacing: 2 * us, Retry: 4 * us, RoundTrip: 100 * us, Member: &wire.Timing{
		SocketUs: 5, QueueUs: 6, FailoverUs: 7, QuorumUs: 8, SyncUs: 9, ApplyUs: 10,
	}})
	require.Equal(t, &history.Breakdown{
		history.PartClient: 73 * us, history.PartPacing: 3 * us, history.PartRetry: 4 * us,
		history.PartNetwork: 55 * us, history.PartQueue: 11 * us, history.PartFailover: 7 * us,
		history.PartQuorum: 8 * us, history.PartSync: 9 * us, history.PartApply: 10 * us, history.PartUnsplit: 20 * us,
	}, meter.finish(200*us))
}
