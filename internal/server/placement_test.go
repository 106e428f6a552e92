package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestStatusWarnsOfAZoneWhoseLossTakesTheMajority(t *testing.T) {
	for zoneOfR3, isWarningExpected := range map[string]bool{"a": true, "c": false, "": false} {
		virtualtime.RunTest(t, func(t *testing.T) {
			zoneByName := map[string]string{"r1": "a", "r2": "b", "r3": zoneOfR3}
			cell := servertest.Start(t, servertest.Options{
				OnVirtualTime: true, Configure: func(config *server.Config) { config.Zone = zoneByName[config.Name] },
			})
			primary, _ := cell.WaitUntilHealthy()
			time.Sleep(3 * time.Second) // Every member has advertised its zone.
			status, err := primary.GetStatus(celltest.NewContext(t))
			require.NoError(t, err)
			var names []string
			for _, condition := range status.Conditions {
				names = append(names, condition.Name)
			}
			require.Equal(t, isWarningExpected, slices.Contains(names, "zone_holds_majority"), zoneOfR3)
		})
	}
}

func TestVoterWithTheHighestPriorityBecomesThePrimaryAfterItsRestart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		priorityByName := map[string]int32{"r1": -1, "r2": 5}
		cell := servertest.Start(t, servertest.Options{
			OnVirtualTime: true,
			Configure:     func(config *server.Config) { config.PrimaryPriority = priorityByName[config.Name] },
		})
		preferred := cell.Replicas[1]
		cell.WaitUntilHealthy()
		preferred.Stop()
		primary, _ := cell.WaitUntilHealthyWithout(preferred)
		require.NotEqual(t, "r2", primary.Name)
		preferred.Start()
		time.Sleep(30 * time.Second)
		primary, _ = cell.WaitUntilHealthy()
		require.Equal(t, "r2", primary.Name)
	})
}

func TestMetricsSeparateTheTrafficBetweenZones(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		zoneByName := map[string]string{"r1": "a", "r2": "a", "r3": "b"}
		cell := servertest.Start(t, servertest.Options{
			OnVirtualTime: true, Configure: func(config *server.Config) { config.Zone = zoneByName[config.Name] },
		})
		cell.WaitUntilHealthy()
		source := cell.Replicas[0]
		ctx := clock.WithReader(celltest.NewContext(t), source.Environment.ReadClock)
		remote, err := client.New(ctx, client.Config{
			Endpoints: []string{source.ClientAddress}, Dialer: source.Environment.Dial, Zone: "b", DisableDiscovery: true,
		})
		require.NoError(t, err)
		defer remote.Abort()
		celltest.PutFile(t, remote, "/file", strings.Repeat("x", 10_000))
		_, err = remote.Get(ctx, "/file")
		require.NoError(t, err)
		time.Sleep(3 * time.Second) // Every member has advertised its zone.

		metrics, err := fetchMetrics(source)
		require.NoError(t, err)
		require.Regexp(t, `lockcell_client_bytes_total\{path="cross_zone"\} 20\d\d\d\n`, metrics)
		require.Contains(t, metrics, `lockcell_client_bytes_total{path="same_zone"} 0`)
		require.Contains(t, metrics, `lockcell_peer_sent_bytes_total{member="r2",path="same_zone"}`)
		require.Contains(t, metrics, `lockcell_peer_sent_bytes_total{member="r3",path="cross_zone"}`)
	})
}
