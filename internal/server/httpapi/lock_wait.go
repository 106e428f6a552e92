package httpapi

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

const (
	// outageTimeout is how long a waiting request stays on a replica that cannot reach a primary
	// before it starts to withdraw, and how long it then waits for the withdrawal.
	outageTimeout = 3 * time.Second
	// withdrawalTimeout is how long a replica keeps trying to remove a waiter. After a longer outage
	// the client has given up the session, and its expiry removes the waiter.
	withdrawalTimeout = wire.MaxSessionLease + wire.GracePeriod
	retryDelay        = 100 * time.Millisecond
	// maxProxiedWait is below the 60 s after which nginx gives up on a response and excludes the replica
	// for all of its clients.
	maxProxiedWait = 55 * time.Second
)

var relayOnlyError = wire.NewError(wire.Code_UNAVAILABLE, "only another replica can report the grant while this one is far behind")

var stoppingError = wire.NewError(wire.Code_UNAVAILABLE, "this replica is stopping")

// lockWait is an acquire with wait_ms. It is a series of attempts, nearly always one. An attempt
// joins the wait queue, waits, and withdraws: one mutation that either removes the waiter or reports
// that it was granted. A grant is never released here, because another copy of the request may have
// returned it to the client. A withdrawal can arrive late, so it removes only the waiter of its own acquire.
//
// Under an Idempotency-Key, copies of the request may run on several replicas at once. The IDs of
// both mutations of each attempt are derived from the key, so all copies replay the same stored
// results and agree on the outcome. A copy whose client disconnected only withdraws, which lets a
// retry continue with the next attempt. A copy that timed out also cancels the next attempt before it
// starts, which makes the timeout the result of every copy.
//
// Another attempt follows only if a withdrawal has removed the waiter. Otherwise the session has left the queue, or has
// been granted the lock and released it.
type lockWait struct {
	service Service
	logger  *slog.Logger
	submit  func(context.Context, *wire.Request) *wire.Response
	acquire *wire.Acquire
	// key is the Idempotency-Key, or empty.
	key string
	// isProxied ends each copy after maxProxiedWait. The waiter stays, so the next copy has its position.
	isProxied bool
}

func newLockWait(c *call, acquire *wire.Acquire) *lockWait {
	return &lockWait{
		service: c.handler.Service, logger: c.handler.Logger, submit: c.submit,
		acquire: acquire, key: c.id.GetKey(), isProxied: isProxied(c.request),
	}
}

// isProxied recognizes a proxy by its headers. A default nginx adds none, but uses HTTP/1.0.
func isProxied(request *http.Request) bool {
	hasHeader := func(name string) bool { return request.Header.Get(name) != "" }
	return !request.ProtoAtLeast(1, 1) || slices.ContainsFunc([]string{"Via", "Forwarded", "X-Forwarded-For"}, hasHeader)
}

// run returns a grant or an error. Unless that error is OUTCOME_UNKNOWN, no waiter of this request remains. ctx
// ends when the client disconnects.
func (w *lockWait) run(ctx context.Context, timeout time.Duration) *wire.Response {
	waitCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	responseCtx := waitCtx
	if w.isProxied {
		responseCtx, cancel = context.WithTimeout(waitCtx, maxProxiedWait)
		defer cancel()
	}
	if w.key == "" {
		// During an outage the request waits in a read, which ends with ctx. An acquire would be executed after the client
		// has repeated it elsewhere, and would take over and withdraw the waiter of the repeat.
		if response := w.service.Execute(ctx, newUsageRequest(), nil); response.GetError() != nil {
			return response
		}
	}
	for attempt := 0; ; attempt++ {
		if attempt > 0 && waitCtx.Err() == context.DeadlineExceeded {
			if w.key == "" {
				return w.newTimeoutResponse()
			}
			if withdrawal := w.withdrawWaiter(w.newWithdrawal(attempt, nil)); isFinal(withdrawal) {
				return withdrawal
			}
		}
		if response := w.runAttempt(waitCtx, responseCtx, attempt); response != nil {
			return response
		}
	}
}

// runAttempt returns nil if the attempt ended without a result, so that the next one decides.
// If responseCtx ends before ctx, the attempt stays open for the next copy of the request.
func (w *lockWait) runAttempt(ctx, responseCtx context.Context, attempt int) *wire.Response {
	// The acquire outlives ctx: a withdrawal that overtook it would find no waiter to remove.
	acquire := &wire.Request{Id: w.getAcquireID(attempt), Operation: &wire.Request_Acquire{Acquire: proto.CloneOf(w.acquire)}}
	response := w.submit(context.WithoutCancel(ctx), acquire)
	switch code := response.GetError().GetCode(); {
	case code == wire.Code_CANCELLED:
		return w.newTimeoutResponse()
	case code == wire.Code_OUTCOME_UNKNOWN:
		go w.retryWithdrawal(w.newAbort(attempt, acquire.GetId()))
		return response
	case isFinal(response):
		return response
	}

	response = w.waitForGrant(responseCtx)
	if !isGranted(response) && responseCtx.Err() != nil && ctx.Err() == nil {
		return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
			"session %d still awaits lock %q, but a request through a proxy ends after %v; repeat it, or use /v1/lock-queue",
			w.acquire.GetSessionId(), w.acquire.GetPath(), maxProxiedWait)
	}
	failure := response.GetError()
	isRefused := failure.GetCode() == wire.Code_OVERLOADED || failure == relayOnlyError || failure == stoppingError
	if isRefused && ctx.Err() == nil {
		// The acquire may have resumed an earlier waiter, so a withdrawal would not leave the request without effect.
		return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "session %d still awaits lock %q, but %s; repeat the request",
			w.acquire.GetSessionId(), w.acquire.GetPath(), failure.GetMessage())
	}
	if w.key == "" && isGranted(response) {
		return response
	}
	// Under a key the withdrawal also follows a grant, to store the sequencer for later copies.
	withdrawal := w.withdrawWaiter(w.newWithdrawal(attempt, acquire.GetId()))
	if w.key != "" && withdrawal.GetError().GetCode() == wire.Code_CANCELLED {
		withdrawal = w.withdrawWaiter(w.newAbort(attempt, acquire.GetId())) // Its stored result shows if it removed the waiter.
	}
	switch {
	case isGranted(withdrawal) || withdrawal.GetError() != nil:
		return withdrawal
	case ctx.Err() == context.Canceled:
		return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "the request was cancelled while it waited for lock %q", w.acquire.GetPath())
	case w.key != "" && withdrawal.GetDeduplicated():
		return nil // Another copy ended this attempt and may have left a waiter in the next.
	case ctx.Err() == nil && isFinal(response) && !isGranted(response):
		return response
	default:
		return nil
	}
}

// waitForGrant returns when the session is no longer a waiter, ctx ends, or the replica has had no
// primary for outageTimeout. After a shorter outage the session keeps its position in the queue.
// It returns relayOnlyError if the replica has answered reads but refused the wait for outageTimeout, and
// stoppingError at a planned stop.
func (w *lockWait) waitForGrant(ctx context.Context) *wire.Response {
	for refusedFor := time.Duration(0); ; refusedFor += retryDelay {
		startTime := time.Now()
		wait := &wire.WaitLock{Path: w.acquire.GetPath(), SessionId: w.acquire.GetSessionId()}
		response := w.submit(ctx, &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: wait}})
		if ctx.Err() != nil || response.GetError().GetCode() != wire.Code_UNAVAILABLE {
			return response
		}
		if w.service.IsDrainingHTTP() {
			return &wire.Response{Error: stoppingError}
		}
		if time.Since(startTime) > outageTimeout {
			refusedFor = 0 // The replica had accepted this wait.
		}
		if failure := probeRead(ctx, w.service, outageTimeout); failure != nil {
			return response
		}
		if refusedFor >= outageTimeout {
			return &wire.Response{Error: relayOnlyError}
		}
		time.Sleep(retryDelay)
	}
}

// withdrawWaiter ends an attempt. If that takes longer than outageTimeout, it continues in the background
// and the client is told to ask another replica.
func (w *lockWait) withdrawWaiter(request *wire.Request) *wire.Response {
	responses := make(chan *wire.Response, 1)
	go func() { responses <- w.retryWithdrawal(request) }()
	select {
	case response := <-responses:
		switch response.GetError().GetCode() {
		case wire.Code_CODE_UNSPECIFIED, wire.Code_CANCELLED, wire.Code_FAILED_PRECONDITION, wire.Code_SESSION_EXPIRED, wire.Code_PERMISSION_DENIED:
			return response
		}
	case <-time.After(outageTimeout):
	}
	return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
		"session %d may still hold or await lock %q; repeat the request on another replica, or close the session",
		w.acquire.GetSessionId(), w.acquire.GetPath())
}

func (w *lockWait) retryWithdrawal(request *wire.Request) *wire.Response {
	ctx, cancel := context.WithTimeout(context.Background(), withdrawalTimeout)
	defer cancel()
	for {
		response := w.submit(ctx, proto.CloneOf(request))
		if code := response.GetError().GetCode(); !code.IsRetryable() && code != wire.Code_OUTCOME_UNKNOWN {
			return response
		}
		if clock.Sleep(ctx, retryDelay) != nil {
			w.logger.Warn("lock waiter was not removed", "path", w.acquire.GetPath(), "session_id", w.acquire.GetSessionId(),
				"error", response.GetError().GetMessage())
			return response
		}
	}
}

// newWithdrawal returns the request that ends an attempt whose acquire had waiterID. Under a key, a nil waiterID also
// cancels an acquire that has not been executed.
func (w *lockWait) newWithdrawal(attempt int, waiterID *wire.RequestId) *wire.Request {
	withdrawal := &wire.CancelAcquire{
		Path:      w.acquire.GetPath(),
		SessionId: w.acquire.GetSessionId(),
		AcquireId: w.getAcquireID(attempt),
		KeepGrant: true,
		WaiterId:  waiterID,
	}
	return &wire.Request{Id: w.deriveID("withdraw", attempt), Operation: &wire.Request_CancelAcquire{CancelAcquire: withdrawal}}
}

// newAbort returns the withdrawal of an acquire whose outcome is unknown. If that has not been executed, a retry must
// still be able to, so the abort neither cancels it nor stores the attempt's result.
func (w *lockWait) newAbort(attempt int, waiterID *wire.RequestId) *wire.Request {
	request := w.newWithdrawal(attempt, waiterID)
	request.Id, request.GetCancelAcquire().AcquireId = w.deriveID("abort", attempt), nil
	return request
}

// getAcquireID uses the key itself for the first attempt, so that its reuse for a different request
// is detected.
func (w *lockWait) getAcquireID(attempt int) *wire.RequestId {
	if attempt == 0 && w.key != "" {
		return &wire.RequestId{Key: w.key}
	}
	return w.deriveID("acquire", attempt)
}

// deriveID returns nil without a key; the gateway then stores an ID of its own in the request. The key is
// hashed because it may already have the maximum length.
func (w *lockWait) deriveID(step string, attempt int) *wire.RequestId {
	if w.key == "" {
		return nil
	}
	return &wire.RequestId{Key: fmt.Sprintf("%s/%d/%.16x", step, attempt, sha256.Sum256([]byte(w.key)))}
}

func (w *lockWait) newTimeoutResponse() *wire.Response {
	return wire.NewErrorResponse(wire.Code_LOCK_HELD, "lock %q was not granted within wait_ms", w.acquire.GetPath())
}

func isGranted(response *wire.Response) bool { return response.GetAcquire().GetSequencer() != 0 }

// isFinal reports whether response is a grant or a failure. CANCELLED says only that the session is
// neither holder nor waiter.
func isFinal(response *wire.Response) bool {
	failure := response.GetError()
	return isGranted(response) || failure != nil && failure.GetCode() != wire.Code_CANCELLED
}
