package frontend

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestReadsAreDelayedOnlyWhileTheCPUIsSaturated(t *testing.T) {
	require.GreaterOrEqual(t, newReadPacer().countRunnable(), 0, "the runtime must support the metric")
	virtualtime.RunTest(t, func(t *testing.T) {
		const batchCount = 10
		pacer := newReadPacer()
		limit := pacer.coreCount * maxRunnablePerCore
		for runnableCount, expected := range map[int]time.Duration{limit: 0, limit + 1: batchCount * maxBatchDelay} {
			pacer.countRunnable = func() int { return runnableCount }
			start := time.Now()
			for range batchCount * pacer.coreCount * batchReadsPerCore {
				pacer.waitForAdmission()
			}
			require.Equal(t, expected, time.Since(start))
		}
	})
}

func TestOnlyHTTPRequestsWaitForTheReadPacer(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	address := g.serveHTTP(http.NotFound, nil)
	sendRequest := func(timeout time.Duration) error {
		client := http.Client{Timeout: timeout, Transport: &http.Transport{DisableKeepAlives: true}}
		response, err := client.Get("http://" + address)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	g.service.httpReads.mutex.Lock()
	require.Error(t, sendRequest(100*time.Millisecond))
	require.Nil(t, g.connect().call(newPing()).Error)
	g.service.httpReads.mutex.Unlock()
	require.NoError(t, sendRequest(testTimeout))
}

func TestPrimaryAdmitsFewerHTTPHandshakes(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.setStatus(&wire.GatewayStatus{Serving: true})
	backupLimit := g.service.httpHandshakes.starts.Limit()
	g.setStatus(&wire.GatewayStatus{Serving: true, IsPrimary: true})
	require.Less(t, g.service.httpHandshakes.starts.Limit(), backupLimit)
}
