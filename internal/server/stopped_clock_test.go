package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestClientWhoseClockStopsNoticesTheLossOfItsLock(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		ctx := clock.WithReader(celltest.NewContext(t), func() time.Duration { return time.Hour })
		paused, err := client.New(ctx, client.Config{Endpoints: cell.Endpoints(), Dialer: cell.Replicas[0].Environment.Dial})
		require.NoError(t, err)
		defer paused.Abort()
		lost := celltest.AcquireLock(t, paused, "/lock")
		current := celltest.AcquireLock(t, cell.NewClient(cell.Endpoints()...), "/lock")
		require.Greater(t, current.Sequencer(), lost.Sequencer())
		knownissue.ExpectFailure(t, "known-19 (client)", !lost.IsValid())
	})
}
