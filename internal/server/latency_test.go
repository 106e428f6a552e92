package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestSlowDisksAreNamedAndTimed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.New(t, servertest.Options{OnVirtualTime: true})
		cell.StartReplicas()
		cell.Initialize()
		primary, backups := cell.WaitUntilHealthy()
		for _, backup := range backups {
			backup.Disk.SetHook(func(operation disktest.Operation) error {
				if operation.IsSync {
					time.Sleep(50 * time.Millisecond)
				}
				return nil
			})
		}
		writer := cell.NewClient(primary.ClientAddress)
		for range 80 {
			celltest.PutFile(t, writer, "/file", "content")
		}

		metrics, err := fetchMetrics(backups[0])
		require.NoError(t, err)
		require.Contains(t, metrics, `lockcell_condition{name="slow_disk",severity="warning"} 1`)
		metrics, err = fetchMetrics(primary)
		require.NoError(t, err)
		require.NotContains(t, metrics, "lockcell_condition")
		require.Regexp(t, `lockcell_stage_duration_seconds_sum{stage="quorum"} [34]\.`, metrics)
		for _, stage := range []string{"queue", "fsync", "apply"} {
			require.Regexp(t, fmt.Sprintf(`lockcell_stage_duration_seconds_count{stage=%q} \d\d`, stage), metrics)
			require.Contains(t, metrics, fmt.Sprintf("lockcell_stage_duration_seconds_sum{stage=%q} 0", stage))
		}
		require.Contains(t, metrics, fmt.Sprintf("lockcell_peer_round_trip_seconds_count{member=%q}", backups[0].Name))
		for _, backup := range backups {
			backup.Disk.SetHook(nil)
		}
	})
}
