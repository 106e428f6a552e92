package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/knownissue"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func (l *contendedLock) joinQueue(header string) {
	response := l.send("POST /v1/lock-queue/l", fmt.Sprintf(`{"session_id": %q}`, l.waiterID), header)
	require.Equal(l.t, http.StatusNoContent, response.statusCode)
}

func TestWithdrawalWithoutKeyKeepsTheWaiterOfALaterRequest(t *testing.T) {
	lock := newContendedLock(t)
	wait := make(chan *apiResponse, 1)
	go func() {
		wait <- lock.sendRequest(lock.newRequest(t.Context(), "POST /v1/locks/l", strings.NewReader(formatAcquire(lock.waiterID, 1000))))
	}()
	celltest.WaitUntil(t, func() error {
		if len(wait) == 0 && len(lock.getLock("/l").Waiters) == 0 {
			return errors.New("the acquire is neither queued nor answered")
		}
		return nil
	})
	lock.joinQueue(keyHeader)
	require.NoError(t, (<-wait).err)
	require.Len(t, lock.getLock("/l").Waiters, 1)
}

func TestWithdrawalAfterUnknownOutcomeKeepsTheWaiterOfALaterRequest(t *testing.T) {
	lock := newContendedLock(t)
	joinContext, finishJoin := context.WithCancel(t.Context())
	withdrawalContext, finishWithdrawal := context.WithCancel(t.Context())
	slow := lock.startGateway(func(request *wire.Request, execute func() *wire.Response) *wire.Response {
		if request.GetAcquire() != nil {
			return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "the result was lost")
		}
		<-joinContext.Done()
		defer finishWithdrawal()
		return execute()
	})
	(<-lock.startWait(t.Context(), slow, longWaitMs, keyHeader)).requireError(http.StatusServiceUnavailable, "outcome_unknown")
	lock.joinQueue("Lockcell-Request-Id: " + lock.waiterID + ":1:1")
	finishJoin()
	<-withdrawalContext.Done()
	require.Len(t, lock.getLock("/l").Waiters, 1)
}

func TestCopiesWithAndWithoutWaitHaveOneResult(t *testing.T) {
	lock := newContendedLock(t)
	for index, waitsMs := range [][2]int{{20, 0}, {0, 20}} {
		sendCopy := func(path string, copyIndex int) *apiResponse {
			return lock.send("POST /v1/locks"+path, formatAcquire(lock.waiterID, waitsMs[copyIndex]), fmt.Sprint(keyHeader, path, index))
		}
		sequencer := sendCopy("/free", 0).getField("sequencer")
		lock.releaseLock("/free", lock.waiterID, sequencer)
		require.Equal(t, sequencer, sendCopy("/free", 1).getField("sequencer"))
		for copyIndex := range waitsMs {
			sendCopy("/l", copyIndex).requireError(http.StatusConflict, "lock_held")
			lock.send("POST /v1/locks/other", formatAcquire(lock.waiterID, waitsMs[copyIndex]), fmt.Sprint(keyHeader, "/l", index)).
				requireError(http.StatusUnprocessableEntity, "request_id_reused")
		}
	}
	wait := lock.startWait(t.Context(), lock.apiClient, longWaitMs, keyHeader)
	lock.waitForWaiterCount("/l", 1)
	lock.release()
	require.Equal(t, (<-wait).getField("sequencer"), (<-lock.startWait(t.Context(), lock.apiClient, 0, keyHeader)).getField("sequencer"))
}

func TestWaitContinuesAfterAnyNumberOfDisconnects(t *testing.T) {
	const disconnectCount = 20
	lock := newContendedLock(t)
	for range disconnectCount {
		ctx, disconnect := context.WithCancel(t.Context())
		lock.startWait(ctx, lock.apiClient, longWaitMs, keyHeader)
		lock.waitForWaiterCount("/l", 1)
		disconnect()
		lock.waitForWaiterCount("/l", 0)
	}
	lock.release()
	(<-lock.startWait(t.Context(), lock.apiClient, longWaitMs, keyHeader)).requireSuccess()
}

func TestDelayedWaitKeepsANumberedQueuePosition(t *testing.T) {
	lock := newContendedLock(t)
	lock.joinQueue("Lockcell-Request-Id: " + lock.waiterID + ":1:1")
	for _, headers := range keyVariants {
		(<-lock.startWait(t.Context(), lock.apiClient, 20, headers...)).requireError(http.StatusPreconditionFailed, "failed_precondition")
		require.Len(t, lock.getLock("/l").Waiters, 1)
	}
	lock.send("DELETE /v1/lock-queue/l?acquire_number=1&session_id="+lock.waiterID, "")
	require.Empty(t, lock.getLock("/l").Waiters)
}

func TestLeavingTheQueueEndsAnOpenWait(t *testing.T) {
	lock := newContendedLock(t)
	for _, headers := range keyVariants {
		wait := lock.startWait(t.Context(), lock.apiClient, longWaitMs, headers...)
		lock.waitForWaiterCount("/l", 1)
		lock.send("DELETE /v1/lock-queue/l?session_id="+lock.waiterID, "")
		lock.release()
		(<-wait).requireError(http.StatusConflict, "cancelled")
		lock.sequencer = lock.acquireLock("/l", lock.holderID)
	}
}

func TestCopyOfAWaitWhoseGrantWasReleasedAcquiresNothing(t *testing.T) {
	lock := newContendedLock(t)
	lock.joinQueue(keyHeader) // This is the only mutation of a wait whose replica is then killed.
	lock.release()
	lock.releaseLock("/l", lock.waiterID, fmt.Sprint(lock.getLock("/l").Holders[0].Sequencer))
	for _, waitMs := range []int{longWaitMs, 0} {
		(<-lock.startWait(t.Context(), lock.apiClient, waitMs, keyHeader)).requireError(http.StatusConflict, "cancelled")
	}
	require.Empty(t, lock.getLock("/l").Holders)
}

// startDelayedAcquire sends an acquire without a key to a replica that executes nothing until resume is called. The
// replica does not notice that the client gives up. resume waits for the response.
func (l *contendedLock) startDelayedAcquire(route string, body string) (resume func() *apiResponse) {
	arrivalContext, reportArrival := context.WithCancel(l.t.Context())
	pauseContext, endPause := context.WithCancel(l.t.Context())
	l.t.Cleanup(reportArrival)
	paused := l.startGateway(func(_ *wire.Request, execute func() *wire.Response) *wire.Response {
		reportArrival()
		<-pauseContext.Done()
		return execute()
	})
	delayed := paused.start(l.t.Context(), "POST /v1/"+route+"/l", body)
	<-arrivalContext.Done()
	return func() *apiResponse {
		time.Sleep(maxResendAge)
		endPause()
		return <-delayed
	}
}

func TestDelayedCopyOfAnAcquireWithoutKeyAcquiresNothing(t *testing.T) {
	lock := newContendedLock(t)
	resumes := []func() *apiResponse{
		lock.startDelayedAcquire("locks", formatAcquire(lock.waiterID, longWaitMs)),
		lock.startDelayedAcquire("locks", formatAcquire(lock.waiterID, 0)),
		lock.startDelayedAcquire("lock-queue", fmt.Sprintf(`{"session_id": %q}`, lock.waiterID)),
	}
	lock.release()
	lock.releaseLock("/l", lock.waiterID, lock.acquireLock("/l", lock.waiterID))
	for _, resume := range resumes {
		resume().requireError(http.StatusServiceUnavailable, "unavailable")
		require.Empty(t, lock.getLock("/l").Holders)
	}
}

func TestCopyOfAnAcquireWithoutKeyThatAProxyHoldsAcquiresNothing(t *testing.T) {
	lock := newContendedLock(t)
	lock.release()
	lock.releaseLock("/l", lock.waiterID, lock.acquireLock("/l", lock.waiterID))
	// The proxy delivers the first copy only after its repeat.
	lock.send("POST /v1/locks/l", formatAcquire(lock.waiterID, longWaitMs))
	knownissue.ExpectFailure(t, "history-1", len(lock.getLock("/l").Holders) == 0)
}

func TestDelayedAcquireWithoutKeyDoesNotFollowTheLeavingOfTheQueue(t *testing.T) {
	lock := newContendedLock(t)
	resume := lock.startDelayedAcquire("locks", formatAcquire(lock.waiterID, longWaitMs))
	lock.send("DELETE /v1/lock-queue/l?session_id="+lock.waiterID, "").requireStatus(http.StatusNoContent)
	lock.release()
	resume().requireError(http.StatusServiceUnavailable, "unavailable")
	require.Empty(t, lock.getLock("/l").Holders)
}

func TestDelayedWaitWithoutKeyDoesNotEndItsRepeat(t *testing.T) {
	lock := newContendedLock(t)
	resume := lock.startDelayedAcquire("locks", formatAcquire(lock.waiterID, 20))
	repeat := lock.startWait(t.Context(), lock.apiClient, longWaitMs)
	lock.waitForWaiterCount("/l", 1)
	resume().requireError(http.StatusServiceUnavailable, "unavailable")
	lock.release()
	(<-repeat).requireSuccess()
}

// A replica that lags takes a new acquire for an overtaken one.
func TestOvertakenAcquireOfAConnectedClientIsResent(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const supersedingIndex = 9
		service := serviceFunc(func(_ context.Context, request *wire.Request) *wire.Response {
			if request.GetAcquireAttempt().GetArrivalIndex() < supersedingIndex {
				return &wire.Response{Error: &wire.Error{Code: wire.Code_FAILED_PRECONDITION, SupersedingIndex: supersedingIndex}}
			}
			return &wire.Response{Result: &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: 7}}}
		})
		handler := NewHandler(Config{Service: service, GetPosition: func() (uint64, uint32) { return 1, wire.StateFormat6 }})
		request := httptest.NewRequest(http.MethodPost, "/v1/locks/l", strings.NewReader(formatAcquire("1", 0)))
		require.Equal(t, http.StatusOK, recordStatusCode(handler, request))
	})
}

func TestOverloadedWaitKeepsAnEarlierQueuePosition(t *testing.T) {
	lock := newContendedLock(t)
	overloaded := lock.startGateway(func(request *wire.Request, execute func() *wire.Response) *wire.Response {
		if request.GetWaitLock() != nil {
			return wire.NewErrorResponse(wire.Code_OVERLOADED, "too many lock waits")
		}
		return execute()
	})
	lock.joinQueue(keyHeader + "-earlier")
	(<-lock.startWait(t.Context(), overloaded, longWaitMs, keyHeader)).requireError(http.StatusServiceUnavailable, "outcome_unknown")
	require.Len(t, lock.getLock("/l").Waiters, 1)
}

func TestDelayedWaitOfADisconnectedClientKeepsTheWaiterOfItsRepeat(t *testing.T) {
	lock := newContendedLock(t)
	repeat := lock.startWait(t.Context(), lock.apiClient, longWaitMs)
	lock.waitForWaiterCount("/l", 1)
	ctx, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	connection := localcell.NewConnection(lock.cell.Replicas[0].ClientAddress, nil)
	defer connection.Close()
	delayed := NewHandler(Config{Service: serviceFunc(func(ctx context.Context, request *wire.Request) *wire.Response {
		disconnect()
		if ctx.Err() != nil {
			return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", ctx.Err())
		}
		response, err := connection.Call(ctx, request)
		if err != nil {
			return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%v", err)
		}
		return response
	})})
	body := strings.NewReader(formatAcquire(lock.waiterID, longWaitMs))
	delayed.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/locks/l", body))
	require.Error(t, ctx.Err(), "the delayed acquire was not submitted")
	lock.release()
	(<-repeat).requireSuccess()
}

func TestRepeatWithoutKeyAndWaitReportsTheRemainingWaiter(t *testing.T) {
	lock := newContendedLock(t)
	lock.joinQueue(keyHeader) // This is the only mutation of a wait whose replica is then killed.
	(<-lock.startWait(t.Context(), lock.apiClient, 0)).requireError(http.StatusPreconditionFailed, "failed_precondition")
	require.Len(t, lock.getLock("/l").Waiters, 1)
}
