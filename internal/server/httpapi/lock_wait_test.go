package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

const (
	longWaitMs = 50000
	keyHeader  = "Idempotency-Key: key"
	// maxAcquireAttempts exceeds the attempts of each test that has a real cell.
	maxAcquireAttempts = 64
)

// contendedLock is the lock /l, which one session holds and another is about to request.
type contendedLock struct {
	*apiClient
	cell                          *celltest.Cell
	holderID, sequencer, waiterID string
	// gatewayFormat is the state format that the handlers of startGateway see, or 0 for the newest.
	gatewayFormat uint32
}

func newContendedLock(t *testing.T) *contendedLock {
	t.Helper()
	return contendForLock(startCell(t))
}

func contendForLock(cell *celltest.Cell, api *apiClient) *contendedLock {
	lock := &contendedLock{apiClient: api, cell: cell, holderID: api.createSession("holder"), waiterID: api.createSession("waiter")}
	lock.sequencer = api.acquireLock("/l", lock.holderID)
	return lock
}

func (l *contendedLock) startWait(ctx context.Context, api *apiClient, waitMs int, headers ...string) <-chan *apiResponse {
	return api.start(ctx, "POST /v1/locks/l", formatAcquire(l.waiterID, waitMs), headers...)
}

// connectToBackup moves the client to another replica than the one that it returns, which was the primary a moment ago.
func (l *contendedLock) connectToBackup() (primary *localcell.Replica) {
	primary = l.cell.WaitForPrimary()
	l.apiClient = connectToReplica(l.t, l.cell.Replicas[(slices.Index(l.cell.Replicas, primary)+1)%len(l.cell.Replicas)])
	return primary
}

func (l *contendedLock) release() { l.releaseLock("/l", l.holderID, l.sequencer) }

// startGateway serves the API in this process. intercept can delay or alter each call of execute, which
// sends the request to a real replica.
func (l *contendedLock) startGateway(intercept func(request *wire.Request, execute func() *wire.Response) *wire.Response) *apiClient {
	getPosition := func() (uint64, uint32) {
		status := decodeResponse[apijson.ReplicaStatus](l.send("GET /v1/status", ""))
		return uint64(status.AppliedIndex), cmp.Or(l.gatewayFormat, wire.StateFormatVersion)
	}
	service := serviceFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
		return intercept(request, func() *wire.Response {
			connection := localcell.NewConnection(l.cell.Replicas[0].ClientAddress, nil)
			defer connection.Close()
			response, err := connection.Call(ctx, request)
			if err != nil {
				return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", err)
			}
			return response
		})
	})
	server := httptest.NewServer(NewHandler(Config{Service: service, GetPosition: getPosition}))
	l.t.Cleanup(server.Close)
	return newAPIClient(l.t, server.URL, nil)
}

// keyVariants are the headers of a request without and with an Idempotency-Key.
var keyVariants = [][]string{nil, {keyHeader}}

func TestWaitKeepsQueuePositionAcrossFailover(t *testing.T) {
	for _, headers := range keyVariants {
		lock := contendForLock(startCellForFaults(t))
		primary := lock.connectToBackup()
		wait := lock.startWait(t.Context(), lock.apiClient, longWaitMs, headers...)
		lock.waitForWaiterCount("/l", 1)
		lock.start(t.Context(), "POST /v1/locks/l", formatAcquire(lock.createSession("later"), longWaitMs))
		lock.waitForWaiterCount("/l", 2)
		celltest.TransferPrimary(t, celltest.ConnectClient(t, primary.ClientAddress), primary.Name) // An election may have replaced it.
		require.NoError(t, primary.Kill())
		lock.cell.WaitForPrimary()
		require.NoError(t, primary.Start())
		lock.cell.WaitUntilHealthy()
		lock.release()
		require.Equal(t, fmt.Sprint(lock.getLock("/l").Holders[0].Sequencer), (<-wait).getField("sequencer"))
	}
}

// A replica that has lost its state learns the cell's format only from the primary.
func TestRepeatOfAWaitThatBeganOnAnEmptyReplicaReturnsItsTimeout(t *testing.T) {
	lock := newContendedLock(t)
	lock.gatewayFormat = wire.OldestStateFormat
	gateway := lock.startGateway(func(_ *wire.Request, execute func() *wire.Response) *wire.Response {
		lock.gatewayFormat = wire.StateFormatVersion
		return execute()
	})
	for _, client := range []*apiClient{gateway, lock.apiClient} {
		(<-lock.startWait(t.Context(), client, 20, keyHeader)).requireError(http.StatusConflict, "lock_held")
	}
}

func TestDisconnectLeavesNoWaiter(t *testing.T) {
	lock := newContendedLock(t)
	for _, headers := range keyVariants {
		ctx, disconnect := context.WithCancel(t.Context())
		lock.startWait(ctx, lock.apiClient, int(maxLockWait.Milliseconds()), headers...)
		lock.waitForWaiterCount("/l", 1)
		disconnect()
		lock.waitForWaiterCount("/l", 0)
	}
	lock.release()
	require.Empty(t, lock.getLock("/l").Holders)
}

// The release moves from before the timeout to after it. The response always agrees with the lock.
func TestTimeoutConcurrentWithGrant(t *testing.T) {
	lock := newContendedLock(t)
	for iteration := range 60 {
		var headers []string
		if iteration%2 == 1 {
			headers = []string{fmt.Sprint(keyHeader, iteration)}
		}
		wait := lock.startWait(t.Context(), lock.apiClient, 10, headers...)
		time.Sleep(time.Duration(iteration) * time.Millisecond / 3)
		lock.release()
		switch response := <-wait; {
		case response.statusCode == http.StatusOK:
			lock.releaseLock("/l", lock.waiterID, response.getField("sequencer"))
		case response.isRepetition && headers == nil && strings.Contains(string(response.body), "already_held"):
			lock.releaseLock("/l", lock.waiterID, fmt.Sprint(response.requireError(http.StatusConflict, "already_held").Sequencer))
		default:
			response.requireError(http.StatusConflict, "lock_held")
		}
		lock.sequencer = lock.acquireLock("/l", lock.holderID)
	}
}

func TestLateCopyOfGrantedWaitAcquiresNothing(t *testing.T) {
	lock := newContendedLock(t)
	wait := lock.startWait(t.Context(), lock.apiClient, longWaitMs, keyHeader)
	lock.waitForWaiterCount("/l", 1)
	lock.release()
	sequencer := (<-wait).getField("sequencer")
	lock.releaseLock("/l", lock.waiterID, sequencer)
	for _, replica := range lock.cell.Replicas {
		require.Equal(t, sequencer, (<-lock.startWait(t.Context(), connectToReplica(t, replica), longWaitMs, keyHeader)).getField("sequencer"))
	}
	require.Empty(t, lock.getLock("/l").Holders)
}

func TestLateCopyOfTimedOutWaitAcquiresNothing(t *testing.T) {
	lock := newContendedLock(t)
	for _, headers := range keyVariants {
		(<-lock.startWait(t.Context(), lock.apiClient, 20, headers...)).requireError(http.StatusConflict, "lock_held")
		require.Empty(t, lock.getLock("/l").Waiters)
	}
	lock.release()
	for _, replica := range lock.cell.Replicas {
		(<-lock.startWait(t.Context(), connectToReplica(t, replica), longWaitMs, keyHeader)).requireError(http.StatusConflict, "lock_held")
	}
	require.Empty(t, lock.getLock("/l").Holders)
}

// The first replica removes the waiter when it notices the disconnect, before or after the retry
// reaches the second one.
func TestRetryOnAnotherReplicaContinuesTheWait(t *testing.T) {
	for _, isRetryFirst := range []bool{false, true} {
		lock := newContendedLock(t)
		waitCalls := make(chan struct{}, 2*maxAcquireAttempts)
		second := lock.startGateway(func(request *wire.Request, execute func() *wire.Response) *wire.Response {
			if request.GetWaitLock() != nil {
				waitCalls <- struct{}{}
			}
			return execute()
		})
		ctx, disconnect := context.WithCancel(t.Context())
		lock.startWait(ctx, lock.apiClient, longWaitMs, keyHeader)
		lock.waitForWaiterCount("/l", 1)
		if !isRetryFirst {
			disconnect()
			lock.waitForWaiterCount("/l", 0)
		}
		retry := lock.startWait(t.Context(), second, longWaitMs, keyHeader)
		<-waitCalls
		disconnect()
		if isRetryFirst { // The withdrawal ends the wait of the retry too, which joins the queue again.
			select {
			case <-waitCalls:
			case response := <-retry:
				t.Fatalf("the retry stopped waiting: %s", response.body)
			}
		}
		require.Len(t, lock.getLock("/l").Waiters, 1)

		lock.release()
		sequencer := (<-retry).getField("sequencer")
		lock.releaseLock("/l", lock.waiterID, sequencer)
		require.Equal(t, sequencer, (<-lock.startWait(t.Context(), lock.apiClient, longWaitMs, keyHeader)).getField("sequencer"))
		require.Empty(t, lock.getLock("/l").Holders)
	}
}

func TestDelayedWithdrawalKeepsTheGrantOfTheRetry(t *testing.T) {
	lock := newContendedLock(t)
	retryContext, finishRetry := context.WithCancel(t.Context())
	withdrawn := make(chan struct{}, maxAcquireAttempts)
	slow := lock.startGateway(func(request *wire.Request, execute func() *wire.Response) *wire.Response {
		if request.GetCancelAcquire() != nil {
			<-retryContext.Done()
			defer func() { withdrawn <- struct{}{} }()
		}
		return execute()
	})
	ctx, disconnect := context.WithCancel(t.Context())
	lock.startWait(ctx, slow, longWaitMs, keyHeader)
	lock.waitForWaiterCount("/l", 1)
	disconnect()
	lock.release()
	sequencer := (<-lock.startWait(t.Context(), lock.apiClient, longWaitMs, keyHeader)).getField("sequencer")
	finishRetry()
	<-withdrawn
	lock.send("GET /v1/locks/l?sequencer="+sequencer, "").requireSuccess()
}

func TestUnknownOutcomeLeavesNoWaiterAndCanBeRetried(t *testing.T) {
	for _, isExecuted := range []bool{false, true} {
		lock := newContendedLock(t)
		withdrawn := make(chan struct{}, 1)
		lossy := lock.startGateway(func(request *wire.Request, execute func() *wire.Response) *wire.Response {
			if request.GetAcquire() == nil {
				defer func() { withdrawn <- struct{}{} }()
				return execute()
			}
			if isExecuted {
				execute()
			}
			return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "the result was lost")
		})
		failure := (<-lock.startWait(t.Context(), lossy, longWaitMs, keyHeader)).requireError(http.StatusServiceUnavailable, "outcome_unknown")
		require.True(t, failure.Retryable)
		<-withdrawn
		lock.release()
		require.Empty(t, lock.getLock("/l").Holders)
		(<-lock.startWait(t.Context(), lock.apiClient, longWaitMs, keyHeader)).requireSuccess()
	}
}

func TestRetryAfterItsReplicaWasKilled(t *testing.T) {
	for _, headers := range keyVariants {
		lock := contendForLock(startCellForFaults(t))
		primary := lock.connectToBackup()
		original := lock.startWait(t.Context(), connectToReplica(t, primary), longWaitMs, headers...)
		lock.waitForWaiterCount("/l", 1)
		require.NoError(t, primary.Kill())
		require.Error(t, (<-original).err)
		(<-lock.startWait(t.Context(), lock.apiClient, 20, headers...)).requireError(http.StatusConflict, "lock_held")
		require.Empty(t, lock.getLock("/l").Waiters)
	}
}

// The intercepted replica neither waits nor withdraws, like one that is killed after the acquire.
func TestWaitOfAFailedReplicaEndsAtItsDeadline(t *testing.T) {
	for _, headers := range keyVariants {
		lock := newContendedLock(t)
		acquired := make(chan *wire.Response, 1)
		failed := lock.startGateway(func(request *wire.Request, execute func() *wire.Response) *wire.Response {
			switch {
			case request.GetAcquire() != nil:
				acquired <- execute()
				<-t.Context().Done()
			case request.GetGetUsage() != nil:
				return execute()
			}
			return wire.NewErrorResponse(wire.Code_SESSION_EXPIRED, "the test has ended")
		})
		lock.startWait(t.Context(), failed, 100, headers...)
		require.Nil(t, (<-acquired).GetError())
		lock.waitForWaiterCount("/l", 0)
		lock.release()
		if headers != nil {
			(<-lock.startWait(t.Context(), lock.apiClient, longWaitMs, headers...)).requireError(http.StatusConflict, "lock_held")
		}
		require.Empty(t, lock.getLock("/l").Holders)
	}
}

// A member of 65b3af6 rejects a request with an unknown field.
func TestWaitDuringAnUpgradeUsesOnlyFormat5(t *testing.T) {
	lock := newContendedLock(t)
	lock.gatewayFormat = wire.StateFormat5
	upgrading := lock.startGateway(func(request *wire.Request, execute func() *wire.Response) *wire.Response {
		if request.GetAcquireAttempt() != nil {
			return wire.NewErrorResponse(wire.Code_INVALID_ARGUMENT, "the request has an unknown field")
		}
		return execute()
	})
	for _, headers := range keyVariants {
		(<-lock.startWait(t.Context(), upgrading, 20, headers...)).requireError(http.StatusConflict, "lock_held")
		require.Empty(t, lock.getLock("/l").Waiters)
	}
	(<-lock.startWait(t.Context(), upgrading, longWaitMs, keyHeader)).requireError(http.StatusConflict, "cancelled")

	wait := lock.startWait(t.Context(), upgrading, longWaitMs, keyHeader+"-2")
	lock.waitForWaiterCount("/l", 1)
	lock.release()
	require.Equal(t, (<-wait).getField("sequencer"),
		(<-lock.startWait(t.Context(), upgrading, longWaitMs, keyHeader+"-2")).getField("sequencer"))
}

func TestWaitEndsWithItsSession(t *testing.T) {
	lock := newContendedLock(t)
	wait := lock.startWait(t.Context(), lock.apiClient, longWaitMs)
	lock.waitForWaiterCount("/l", 1)
	lock.send("DELETE /v1/sessions/"+lock.waiterID, "").requireSuccess()
	(<-wait).requireError(http.StatusGone, "session_expired")
}

func TestProxiedWaitEndsBeforeTheProxyTimeoutAndKeepsItsWaiter(t *testing.T) {
	for _, test := range []struct {
		protoMinor       int
		forwardedFor     string
		waitMs           int
		expectedDuration time.Duration
		expectedCode     string
	}{
		{0, "", 80_000, maxProxiedWait, "outcome_unknown"},
		{1, "192.0.2.1", 80_000, maxProxiedWait, "outcome_unknown"},
		{0, "", 50_000, 50 * time.Second, "lock_held"},
		{1, "", 80_000, 80 * time.Second, "lock_held"},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			isWithdrawn := false
			handler := NewHandler(Config{Service: serviceFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
				isWithdrawn = isWithdrawn || request.GetCancelAcquire() != nil
				if request.GetWaitLock() == nil {
					return &wire.Response{}
				}
				<-ctx.Done()
				return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", ctx.Err())
			})})
			request := httptest.NewRequest(http.MethodPost, "/v1/locks/l", strings.NewReader(formatAcquire("1", test.waitMs)))
			request.ProtoMinor = test.protoMinor
			request.Header.Set("X-Forwarded-For", test.forwardedFor)
			start, recorder := time.Now(), httptest.NewRecorder()
			handler.ServeHTTP(recorder, request)
			require.Equal(t, test.expectedDuration, time.Since(start))
			require.Contains(t, recorder.Body.String(), test.expectedCode)
			require.Equal(t, test.expectedCode == "lock_held", isWithdrawn)
		})
	}
}

func TestWaitOnAReplicaThatOnlyRelaysEndsAndKeepsItsWaiter(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		isWithdrawn := false
		handler := NewHandler(Config{Service: serviceFunc(func(_ context.Context, request *wire.Request) *wire.Response {
			isWithdrawn = isWithdrawn || request.GetCancelAcquire() != nil
			if request.GetWaitLock() != nil {
				return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "this replica is far behind")
			}
			return &wire.Response{}
		})})
		start, recorder := time.Now(), httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v1/locks/l", strings.NewReader(formatAcquire("1", longWaitMs))))
		require.Equal(t, outageTimeout, time.Since(start))
		require.Contains(t, recorder.Body.String(), "outcome_unknown")
		require.False(t, isWithdrawn)
	})
}
