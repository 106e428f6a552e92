package server_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/disktest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func fetchMetrics(source *servertest.Replica) (string, error) {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return source.Environment.Dial(ctx, address)
	}
	httpClient := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: dial}, Timeout: celltest.Timeout}
	response, err := httpClient.Get("http://" + source.HTTPAddress + "/metrics")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func waitForMetrics(t *testing.T, source *servertest.Replica, expectedLines ...string) {
	t.Helper()
	celltest.WaitUntil(t, func() error {
		metrics, err := fetchMetrics(source)
		for _, line := range expectedLines {
			if err == nil && !strings.Contains(metrics, "\n"+line+"\n") {
				return fmt.Errorf("the metrics of replica %s lack %q", source.Name, line)
			}
		}
		return err
	})
}

func TestMetricsFollowTheCell(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.New(t, servertest.Options{OnVirtualTime: true})
		cell.StartReplicas()
		waitForMetrics(t, cell.Replicas[0], "lockcell_ready 0", "lockcell_has_primary 0")
		cell.Initialize()
		primary, backups := cell.WaitUntilHealthy()
		user := cell.NewClient(primary.ClientAddress)
		celltest.AcquireLock(t, user, "/lock")
		celltest.PutFile(t, user, "/file", "content")
		_, err := primary.Call(celltest.NewContext(t), &wire.Request{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/absent"}}})
		require.NoError(t, err)
		memberHealth := fmt.Sprintf("lockcell_member_healthy{member=%q} ", backups[0].Name)
		waitForMetrics(t, primary, "lockcell_ready 1", "lockcell_is_primary 1", memberHealth+"1",
			`lockcell_request_duration_seconds_count{code="not_found",operation="get_file"} 1`)
		waitForMetrics(t, backups[0], "lockcell_is_primary 0", "lockcell_has_primary 1", "lockcell_files 1", "lockcell_lock_claims 1")

		var hasFailed atomic.Bool
		backups[0].Disk.SetHook(func(operation disktest.Operation) error {
			if operation.IsSync && !hasFailed.Swap(true) {
				return syscall.EIO
			}
			return nil
		})
		waitForMetrics(t, backups[0], "lockcell_storage_failures_total 1", "lockcell_data_losses_total 0", "lockcell_ready 1")
		backups[0].Stop()
		waitForMetrics(t, primary, memberHealth+"0")
	})
}
