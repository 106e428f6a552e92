package network_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/drill/network"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestLargeWritesThatFillEveryLinkCauseNoSuspicion(t *testing.T) {
	const linkBytesPerSecond = 1 << 20
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := startCell(t, 3, server.DefaultLogRetentionBytes)
		cell.SetRules(network.Rule{
			From: cell.Names(), To: cell.Names(), Condition: network.Condition{BytesPerSecond: linkBytesPerSecond},
		})
		load := startLoad(t, cell, wire.MaxFileSizeBytes)
		time.Sleep(time.Second)
		load.Stop()
		for _, replica := range cell.Replicas {
			require.NotContains(t, replica.ReadLog(), "lost the primary")
		}
	})
}
