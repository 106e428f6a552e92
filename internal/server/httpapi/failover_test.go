package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestUninitializedReplicaIsLiveButNotReady(t *testing.T) {
	api := connectToReplica(t, celltest.Start(t, celltest.Options{ReplicaCount: 1, SkipInitialization: true}).Replicas[0])
	require.Equal(t, "uninitialized", api.send("GET /v1/status", "").getField("role"))
	api.send("GET /livez", "").requireSuccess()
	require.Contains(t, api.send("GET /readyz", "").requireError(http.StatusServiceUnavailable, "unavailable").Message, "init")
}

func TestReplicaWithoutMajorityAnswersNothing(t *testing.T) {
	t.Parallel()
	cell, api := startCellForFaults(t)
	require.Equal(t, "primary", api.send("GET /v1/members", "").getField("role"))
	survivor := cell.WaitForPrimary()
	api = connectToReplica(t, survivor)
	api.waitForProbe("GET /readyz")
	api.send("PUT /v1/files/a", "").requireSuccess()
	require.Contains(t, string(api.send("GET /metrics", "").requireSuccess().body), "lockcell_")
	events := api.openWatch("/a")
	for _, replica := range cell.Replicas {
		if replica != survivor {
			require.NoError(t, replica.Kill())
		}
	}

	end := events.readEvent()
	require.Equal(t, []any{"error", "unavailable", true}, []any{end.name, end.data["code"], end.data["retryable"]})
	api.send("GET /readyz", "").requireError(http.StatusServiceUnavailable, "unavailable")
	api.send("GET /v1/status", "").requireSuccess()
	write := api.start(t.Context(), "PUT /v1/files/a", "")
	require.True(t, api.send("GET /v1/files/a", "").requireError(http.StatusServiceUnavailable, "unavailable").Retryable)
	(<-write).requireStatus(http.StatusServiceUnavailable)
}

// A gateway is paused while writes without a request ID have committed but are not acknowledged. Another
// client overwrites those files and the primary dies. The gateway's resends must not revert them.
func TestGatewayResendDoesNotRevertLaterWrite(t *testing.T) {
	const writerCount = 32
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 5, InjectsFaults: true})
	backups := cell.WaitForBackups()
	gateway, writer, other := backups[0], connectToReplica(t, backups[0]), connectToReplica(t, backups[1])
	var unacknowledgedPaths sync.Map
	var writers errgroup.Group
	ctx, stopWriters := context.WithCancel(t.Context())
	for writerIndex := range writerCount {
		writers.Go(func() error {
			for index := 0; ctx.Err() == nil; index++ {
				path := fmt.Sprintf("/%d/%d", writerIndex, index)
				unacknowledgedPaths.Store(path, true)
				if response := writer.send("PUT /v1/files"+path, "first"); response.statusCode != http.StatusOK {
					return errors.Join(response.err, fmt.Errorf("write %s: %s", path, response.body))
				}
				unacknowledgedPaths.Delete(path)
			}
			return nil
		})
	}

	overwrittenPaths := make(chan string, 2*writerCount)
	celltest.WaitUntil(t, func() error {
		require.NoError(t, gateway.Pause())
		// These writes share their syncs, because the pause must stay shorter than router.CallTimeout.
		var overwriters sync.WaitGroup
		for path := range unacknowledgedPaths.Range {
			overwriters.Go(func() {
				isCommitted := other.send(fmt.Sprint("PUT /v1/files", path), "second", "If-Match: *").statusCode == http.StatusOK
				if _, isUnacknowledged := unacknowledgedPaths.Load(path); isCommitted && isUnacknowledged {
					overwrittenPaths <- fmt.Sprint(path)
				}
			})
		}
		overwriters.Wait()
		if len(overwrittenPaths) > 0 {
			return nil
		}
		return errors.Join(errors.New("no write was in doubt"), gateway.Resume())
	})
	stopWriters()
	require.NoError(t, cell.WaitForPrimary().Kill())
	cell.WaitForPrimary()
	require.NoError(t, gateway.Resume())
	require.NoError(t, writers.Wait())

	writer.send("PUT /v1/files/barrier", "").requireSuccess()
	for len(overwrittenPaths) > 0 {
		require.Equal(t, "second", writer.readFile(<-overwrittenPaths))
	}
}
