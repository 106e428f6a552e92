package frontend

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestHealthChecksAndReleasesBypassTheRequestLimit(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.service.http1Requests = semaphore.NewWeighted(1)
	requestByPath := map[string]*wire.Request{
		"/first": newGet("/a"), "/second": newGet("/a"), "/readyz": newGet("/a"), "/release": newCloseSession(g.createSession()),
	}
	address := g.serveHTTP(func(_ http.ResponseWriter, request *http.Request) {
		g.service.Execute(request.Context(), requestByPath[request.URL.Path], nil)
	}, nil)
	client := &http.Client{Timeout: testTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	var requests sync.WaitGroup
	startRequest := func(path string) {
		requests.Go(func() {
			_, err := postBody(t.Context(), client, "http://"+address+path, nil)
			assert.NoError(t, err)
		})
	}

	g.holdResponses()
	startRequest("/first")
	g.waitForHeld(1)
	startRequest("/second")
	waitUntil(t, "the second request waits for the limit", func() bool { return !g.service.http1Requests.TryAcquire(0) })
	startRequest("/readyz")
	startRequest("/release")
	g.waitForHeld(3)
	g.releaseResponses()
	requests.Wait()
}

func TestPrimaryAdmitsFewerHTTPHandshakes(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.setStatus(&wire.GatewayStatus{Serving: true})
	backupLimit := g.service.httpHandshakes.starts.Limit()
	g.setStatus(&wire.GatewayStatus{Serving: true, IsPrimary: true})
	require.Less(t, g.service.httpHandshakes.starts.Limit(), backupLimit)
}
