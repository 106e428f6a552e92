package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// startStop returns when replica no longer accepts HTTP connections.
func startStop(t *testing.T, replica *localcell.Replica) (stopped <-chan error) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- replica.Terminate() }()
	celltest.WaitUntil(t, func() error {
		socket, err := net.Dial("tcp", replica.HTTPAddress)
		if err != nil {
			return nil
		}
		return errors.Join(errors.New("the replica still accepts connections"), socket.Close())
	})
	return result
}

func TestGracefulStopFinishesAWriteThatHasBegun(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	primary, other := cell.WaitForPrimary(), connectToReplica(t, cell.WaitForBackups()[0])
	api := connectToReplica(t, primary)
	api.client.Transport.(*http.Transport).ExpectContinueTimeout = celltest.Timeout
	body, bodyWriter := io.Pipe()
	hasBegun, responses := make(chan struct{}), make(chan *apiResponse, 1)
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(hasBegun) }})
	go func() {
		responses <- api.sendRequest(api.newRequest(ctx, "PUT /v1/files/a", body, "Expect: 100-continue"))
	}()
	<-hasBegun

	stopped := startStop(t, primary)
	_, _ = io.Copy(bodyWriter, strings.NewReader("content")) // The response reports a failure.
	require.NoError(t, bodyWriter.Close())
	(<-responses).requireSuccess()
	require.NoError(t, <-stopped)
	require.Equal(t, "content", other.readFile("/a"))
}

// Each writer continues until the replica refuses its connection, which proves that the write had no effect.
func TestGracefulStopFailsNoWriteOfABusyClient(t *testing.T) {
	const writerCount = 16
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	primary := cell.WaitForPrimary()
	var writers errgroup.Group
	var startedCount atomic.Int64
	for writerIndex := range writerCount {
		api := connectToReplica(t, primary)
		writers.Go(func() error {
			for writeCount := 0; ; writeCount++ {
				requestLine := fmt.Sprint("PUT /v1/files/", writerIndex)
				response := api.sendRequest(api.newRequest(context.Background(), requestLine, strings.NewReader("x")))
				if writeCount == 0 {
					startedCount.Add(1)
				}
				if errors.Is(response.err, syscall.ECONNREFUSED) {
					return nil
				} else if response.statusCode != http.StatusOK {
					return errors.Join(response.err, fmt.Errorf("%s: %s", requestLine, response.body))
				}
			}
		})
	}
	celltest.WaitUntil(t, func() error {
		if count := startedCount.Load(); count < writerCount {
			return fmt.Errorf("%d of %d writers have started", count, writerCount)
		}
		return nil
	})
	require.NoError(t, primary.Terminate())
	require.NoError(t, writers.Wait())
}

func TestGracefulStopAnswersALockWaitAndKeepsItsWaiter(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	backups := cell.WaitForBackups()
	api, other := connectToReplica(t, backups[0]), connectToReplica(t, backups[1])
	holderID, waiterID := api.createSession("holder"), api.createSession("waiter")
	api.acquireLock("/l", holderID)
	body := fmt.Sprintf(`{"session_id": %q, "wait_ms": 600000}`, waiterID)
	responses := api.start(t.Context(), "POST /v1/locks/l", body)
	other.waitForWaiterCount("/l", 1)

	require.NoError(t, backups[0].Terminate())
	failure := (<-responses).requireError(http.StatusServiceUnavailable, "outcome_unknown")
	require.Contains(t, failure.Message, "still awaits")
	other.waitForWaiterCount("/l", 1)
}
