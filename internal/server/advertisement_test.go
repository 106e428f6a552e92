package server_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestRestartedReplicaThatBecomesThePrimaryKeepsAllAddresses(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell, ctx := servertest.Start(t, servertest.Options{OnVirtualTime: true}), celltest.NewContext(t)
		observed, backups := cell.WaitUntilHealthy()
		operator, restarted := cell.NewClient(observed.ClientAddress), backups[0]
		time.Sleep(2500 * time.Millisecond) // Every member has advertised its addresses.
		restarted.Stop()
		restarted.Start()
		time.Sleep(50 * time.Millisecond) // It has caught up, and has not advertised yet.
		_, err := operator.TransferPrimary(ctx, restarted.Name)
		require.NoError(t, err)
		for range 200 {
			status, err := observed.GetStatus(ctx)
			require.NoError(t, err)
			for _, member := range status.Members {
				require.NotEmpty(t, member.ClientAddress, member.Name)
			}
			time.Sleep(10 * time.Millisecond)
		}
	})
}
