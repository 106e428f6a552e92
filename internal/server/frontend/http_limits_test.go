package frontend

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func TestHealthChecksReleasesAndOtherPrincipalsBypassTheRequestLimit(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.service.http1Requests = newHTTP1Limiter(1)
	limit := g.service.http1Requests.getLimit("")
	requestByPath := map[string]*wire.Request{
		"/first": newGet("/a"), "/second": newGet("/a"), "/readyz": newGet("/a"), "/release": newCloseSession(g.createSession()),
		"/other": newGet("/a"),
	}
	callerByPath := map[string]*logwire.Caller{"/other": {Principal: "other", Operator: true}}
	address := g.serveHTTP(func(_ http.ResponseWriter, request *http.Request) {
		g.service.Execute(request.Context(), requestByPath[request.URL.Path], callerByPath[request.URL.Path])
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
	waitUntil(t, "the second request waits for the limit", func() bool { return !limit.TryAcquire(0) })
	startRequest("/readyz")
	startRequest("/release")
	startRequest("/other")
	g.waitForHeld(4)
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

func TestManyPrincipalsShareATotalRequestLimit(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		limiter := newHTTP1Limiter(1)
		require.NoError(t, limiter.acquire(t.Context(), "first"))
		require.NoError(t, limiter.acquire(t.Context(), "second"))
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		require.ErrorIs(t, limiter.acquire(ctx, "third"), context.DeadlineExceeded)
		limiter.release("first")
		require.NoError(t, limiter.acquire(t.Context(), "third"))
	})
}
