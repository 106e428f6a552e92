package frontend

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newHTTP2Client(t *testing.T) *http.Client {
	t.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: testTimeout}
}

// postBody returns the body of the response.
func postBody(ctx context.Context, client *http.Client, url string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// serveOnAndOffLoop returns one URL at which handler runs on the loop, and one at which it has left that.
func (g *testGateway) serveOnAndOffLoop(handler http.HandlerFunc) (urls []string) {
	address := g.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/off-loop" {
			g.service.LeaveLoop(request.Context())
		}
		handler(writer, request)
	}, nil)
	return []string{"http://" + address + "/on-loop", "http://" + address + "/off-loop"}
}

func TestHTTP2CarriesConcurrentBodiesThatExceedEveryWindow(t *testing.T) {
	g, client := startGateway(t, Config{}, nil), newHTTP2Client(t)
	g.mutate(newPut("/suffix", []byte("end")))
	urls := g.serveOnAndOffLoop(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		suffix := g.service.Execute(request.Context(), newGet("/suffix"), nil).GetFile().GetContent()
		_, err = writer.Write(append(body, suffix...))
		assert.NoError(t, err)
	})
	var requests sync.WaitGroup
	for _, url := range urls {
		for _, sizeBytes := range []int{0, 1, 16 << 10, 300 << 10, 5 << 20} {
			requests.Go(func() {
				body := make([]byte, sizeBytes)
				rand.Read(body)
				actual, err := postBody(t.Context(), client, url, bytes.NewReader(body))
				assert.NoError(t, err)
				assert.True(t, string(actual) == string(body)+"end", "%s with %d bytes", url, sizeBytes)
			})
		}
	}
	requests.Wait()
}

func TestCancelledHTTP2RequestEndsItsWatch(t *testing.T) {
	g, client := startGateway(t, Config{}, nil), newHTTP2Client(t)
	urls := g.serveOnAndOffLoop(func(_ http.ResponseWriter, request *http.Request) {
		err := g.service.Stream(request.Context(), newWatch("/a", 0), nil, time.Millisecond, ignoreResponse)
		assert.ErrorIs(t, err, context.Canceled)
	})
	for _, url := range urls {
		ctx, cancel := context.WithCancel(t.Context())
		failures := make(chan error)
		go func() {
			_, err := postBody(ctx, client, url, nil)
			failures <- err
		}()
		waitUntil(t, "the watch is open", func() bool { return g.service.Statistics().Watches == 1 })
		cancel()
		require.ErrorIs(t, <-failures, context.Canceled)
		waitUntil(t, "the watch has ended", func() bool { return g.service.Statistics().Watches == 0 })
	}
}

func TestHTTP2DeadlinesEndAStalledRequest(t *testing.T) {
	g, client := startGateway(t, Config{}, nil), newHTTP2Client(t)
	failures := make(chan error, 2)
	urls := g.serveOnAndOffLoop(func(writer http.ResponseWriter, request *http.Request) {
		controller, deadline := http.NewResponseController(writer), time.Now().Add(10*time.Millisecond)
		assert.NoError(t, controller.SetReadDeadline(deadline))
		assert.NoError(t, controller.SetWriteDeadline(deadline))
		_, err := io.ReadAll(request.Body)
		failures <- err
		_, err = writer.Write(make([]byte, 8<<20)) // It exceeds the client's window.
		failures <- err
	})
	for _, url := range urls {
		stalledBody, bodyWriter := io.Pipe()
		defer bodyWriter.Close()
		response, err := client.Post(url, "", stalledBody)
		require.NoError(t, err)
		require.ErrorIs(t, <-failures, os.ErrDeadlineExceeded)
		require.ErrorIs(t, <-failures, os.ErrDeadlineExceeded)
		_, err = io.ReadAll(response.Body)
		require.Error(t, err, "a truncated response must not end like a complete one")
		require.NoError(t, response.Body.Close())
	}
}

func TestPanicEndsOnlyItsHTTP2Request(t *testing.T) {
	g, client := startGateway(t, Config{}, nil), newHTTP2Client(t)
	for _, url := range g.serveOnAndOffLoop(func(http.ResponseWriter, *http.Request) { panic("deliberate") }) {
		_, err := postBody(t.Context(), client, url, nil)
		require.ErrorContains(t, err, "INTERNAL_ERROR")
	}
	require.EqualValues(t, 1, g.service.Statistics().Connections)
}

func TestHTTP2ConnectionIsIdleOnlyWithoutRequests(t *testing.T) {
	t.Parallel()
	const idleTimeout = time.Second
	g := startGateway(t, Config{IdleTimeout: idleTimeout}, nil)
	urls := g.serveOnAndOffLoop(func(http.ResponseWriter, *http.Request) { time.Sleep(2 * idleTimeout) })
	_, err := postBody(t.Context(), newHTTP2Client(t), urls[1], nil)
	require.NoError(t, err)
	waitUntil(t, "the connection is closed", func() bool { return g.service.Statistics().Connections == 0 })
	require.Zero(t, g.service.Statistics().EvictedConnections)
}

func TestOnlyHealthChecksPassTheConnectionLimitOverHTTP2(t *testing.T) {
	g, client := startGateway(t, Config{MaxConnections: 1}, nil), newHTTP2Client(t)
	g.connect()
	address := g.serveHTTP(http.NotFound, nil)
	for path, expected := range map[string]string{"/v1/usage": "overloaded", "/livez": "not found"} {
		body, err := postBody(t.Context(), client, "http://"+address+path, nil)
		require.NoError(t, err)
		require.Contains(t, string(body), expected)
	}
}

func TestSlowReaderOfManyHTTP2WatchesGetsEveryEvent(t *testing.T) {
	const watchCount, eventText = 100, "event"
	g, client := startGateway(t, Config{Limits: gateway.Limits{MaxBufferedBytes: 256 << 10}}, nil), newHTTP2Client(t)
	client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	urls := g.serveOnAndOffLoop(func(writer http.ResponseWriter, request *http.Request) {
		_ = g.service.Stream(request.Context(), newWatch("/a", 0), nil, time.Hour, func(response *wire.Response) error {
			_, err := io.WriteString(writer, strings.Repeat(eventText, len(response.GetWatch().GetEvents())))
			return err
		})
	})
	var bodies []io.Reader
	for index := range watchCount {
		response, err := client.Get(urls[index%len(urls)])
		require.NoError(t, err)
		defer response.Body.Close()
		bodies = append(bodies, response.Body)
	}
	g.mutate(newPut("/a", nil))
	for _, expected := range []byte(eventText) {
		for _, body := range bodies {
			var actual [1]byte
			_, err := io.ReadFull(body, actual[:])
			require.NoError(t, err)
			require.Equal(t, expected, actual[0])
		}
	}
}

func TestSlowHandlerDoesNotEvictItsHTTP2Client(t *testing.T) {
	g, client := startGateway(t, Config{Limits: gateway.Limits{MaxBufferedBytes: wire.MaxFileSizeBytes}}, nil), newHTTP2Client(t)
	g.mutate(newPut("/large", make([]byte, wire.MaxFileSizeBytes)))
	urls := g.serveOnAndOffLoop(func(_ http.ResponseWriter, request *http.Request) {
		g.service.Execute(request.Context(), newGet("/large"), nil)
		assert.Eventually(t, g.service.isMemoryExhausted, testTimeout, time.Millisecond)
		for range maxStalledSweeps + 1 {
			g.service.evictStalledHTTPCalls()
		}
	})
	_, err := postBody(t.Context(), client, urls[1], nil)
	require.NoError(t, err)
	require.Zero(t, g.service.Statistics().EvictedConnections)
}
