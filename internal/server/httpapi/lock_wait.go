package httpapi

import (
	"context"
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
	// maxResendAge is below the 2 s after which a client may repeat its request on another replica.
	maxResendAge = time.Second
	// noDeadline is the timeout of the routes of /v1/lock-queue.
	noDeadline time.Duration = -1
)

var relayOnlyError = wire.NewError(wire.Code_UNAVAILABLE, "only another replica can report the grant while this one is far behind")

var stoppingError = wire.NewError(wire.Code_UNAVAILABLE, "this replica is stopping")

// acquireAttempt is one copy of an HTTP request that acquires a lock. With wait_ms it is one idempotent command, a read
// that waits for the grant, and a withdrawal after a timeout or a disconnect. The state machine stores the deadline in
// the waiter, so the wait also ends if this replica fails, and it stores the outcome under the Idempotency-Key, so all
// copies agree on it. A grant is never released here, because another copy may have returned it to the client.
type acquireAttempt struct {
	*call
	arrivalTime  time.Time
	arrivalIndex uint64
	// hasFormat6 is false during an upgrade, when other members may reject wire.AcquireAttempt.
	hasFormat6 bool
	timeout    time.Duration
}

func (c *call) newAcquireAttempt(timeout time.Duration) *acquireAttempt {
	index, format := c.handler.GetPosition()
	return &acquireAttempt{
		call: c, arrivalTime: time.Now(), arrivalIndex: index, hasFormat6: format >= wire.StateFormat6, timeout: timeout,
	}
}

// describe returns the current value of wire.Request.AcquireAttempt, which may be nil. The remaining time of a wait is
// rounded up, and is never 0.
func (a *acquireAttempt) describe() *wire.AcquireAttempt {
	if !a.hasFormat6 || a.id.GetSessionId() != 0 {
		return nil
	}
	description := &wire.AcquireAttempt{ArrivalIndex: a.arrivalIndex}
	if a.timeout != noDeadline {
		description.RemainingWaitMs = uint32(max(a.timeout-time.Since(a.arrivalTime), 0).Milliseconds() + 1)
	}
	return description
}

// submitAcquire also returns the ID of the executed request, which the gateway assigns if the client has given none.
//
// A request without an ID is refused if another one of its session has overtaken it. That one may be the client's repeat,
// or may merely have been unknown to this replica. A client that is connected and has not waited long has sent no repeat.
func (a *acquireAttempt) submitAcquire(ctx context.Context, acquire *wire.Acquire) (*wire.Response, *wire.RequestId) {
	for {
		request := &wire.Request{
			Id: a.id, AcquireAttempt: a.describe(), Operation: &wire.Request_Acquire{Acquire: proto.CloneOf(acquire)},
		}
		response := a.submit(ctx, request)
		index := response.GetError().GetSupersedingIndex()
		if index == 0 {
			if ctx.Err() != nil {
				return response, nil // The gateway may still use the request.
			}
			return response, request.GetId()
		}
		if a.request.Context().Err() != nil || time.Since(a.arrivalTime) > maxResendAge {
			return wire.NewErrorResponse(wire.Code_UNAVAILABLE, "%s", response.GetError().GetMessage()), nil
		}
		a.arrivalIndex = index
	}
}

// execute returns a grant or an error. Unless that error is OUTCOME_UNKNOWN, no waiter of this request remains.
func (a *acquireAttempt) execute(acquire *wire.Acquire) *wire.Response {
	ctx := a.request.Context()
	if !acquire.GetWait() {
		response, _ := a.submitAcquire(ctx, acquire)
		return response
	}
	a.handler.Service.LeaveLoop(ctx)
	if !a.hasFormat6 {
		// Before format 6 the state machine would execute an overtaken acquire, so an outage must delay a read instead.
		// After that read, a replica without a state also knows the cell's format.
		if response := a.handler.Service.Execute(ctx, newUsageRequest(), nil); response.GetError() != nil {
			return response
		}
		_, format := a.handler.GetPosition()
		a.hasFormat6 = format >= wire.StateFormat6
	}
	ctx, cancel := context.WithDeadline(ctx, a.arrivalTime.Add(a.timeout))
	defer cancel()
	var cancellation *wire.Response
	for queuedRevision := uint64(0); ; {
		// The acquire outlives ctx: a withdrawal that overtook it would find no waiter to remove.
		response, waiterID := a.submitAcquire(context.WithoutCancel(ctx), acquire)
		if response.GetError().GetCode() == wire.Code_OUTCOME_UNKNOWN && waiterID != nil {
			go a.retryWithdrawal(a.newWithdrawal(acquire, waiterID, false))
		}
		if isGranted(response) || response.GetError() != nil {
			return response
		}
		if cancellation != nil && response.GetDeduplicated() && response.GetRevision() == queuedRevision {
			return cancellation // The waiter had no deadline, so its end has stored no result.
		}
		queuedRevision = response.GetRevision()
		response = a.finishWait(ctx, acquire, waiterID)
		switch {
		case response.GetError().GetCode() != wire.Code_CANCELLED || a.request.Context().Err() != nil:
			return response
		case a.id == nil && ctx.Err() != nil:
			return newTimeoutResponse(acquire)
		case a.id == nil:
			return response
		}
		cancellation = response // The key has the cause, or else another copy has disconnected and this one joins again.
	}
}

// finishWait waits until ctx ends, and then withdraws the waiter of the acquire with waiterID. It returns CANCELLED if
// the session is neither holder nor waiter.
func (a *acquireAttempt) finishWait(
	ctx context.Context, acquire *wire.Acquire, waiterID *wire.RequestId,
) *wire.Response {
	responseCtx := ctx
	if isProxied(a.request) {
		var cancel context.CancelFunc
		responseCtx, cancel = context.WithDeadline(ctx, a.arrivalTime.Add(maxProxiedWait))
		defer cancel()
	}
	response := a.waitForGrant(responseCtx, acquire)
	failure := response.GetError()
	isRefused := failure.GetCode() == wire.Code_OVERLOADED || failure == relayOnlyError || failure == stoppingError
	switch {
	case !isRefused && failure.GetCode() != wire.Code_UNAVAILABLE:
		return response
	case ctx.Err() == nil && responseCtx.Err() != nil:
		return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
			"session %d still awaits lock %q, but a request through a proxy ends after %v; repeat it, or use /v1/lock-queue",
			acquire.GetSessionId(), acquire.GetPath(), maxProxiedWait)
	case ctx.Err() == nil && isRefused:
		// The acquire may have resumed an earlier waiter, so a withdrawal would not leave the request without effect.
		return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN, "session %d still awaits lock %q, but %s; repeat the request",
			acquire.GetSessionId(), acquire.GetPath(), failure.GetMessage())
	}
	hasTimedOut := ctx.Err() == context.DeadlineExceeded
	switch withdrawal := a.withdrawWaiter(a.newWithdrawal(acquire, waiterID, hasTimedOut)); {
	case isGranted(withdrawal) || withdrawal.GetError() != nil:
		return withdrawal
	case hasTimedOut:
		return newTimeoutResponse(acquire)
	default:
		return response
	}
}

// isProxied recognizes a proxy by its headers. A default nginx adds none, but uses HTTP/1.0.
func isProxied(request *http.Request) bool {
	hasHeader := func(name string) bool { return request.Header.Get(name) != "" }
	return !request.ProtoAtLeast(1, 1) || slices.ContainsFunc([]string{"Via", "Forwarded", "X-Forwarded-For"}, hasHeader)
}

// waitForGrant returns when the session is no longer a waiter, ctx ends, or the replica has had no
// primary for outageTimeout. After a shorter outage the session keeps its position in the queue.
// It returns relayOnlyError if the replica has answered reads but refused the wait for outageTimeout, and
// stoppingError at a planned stop.
func (a *acquireAttempt) waitForGrant(ctx context.Context, acquire *wire.Acquire) *wire.Response {
	for refusedFor := time.Duration(0); ; refusedFor += retryDelay {
		startTime := time.Now()
		wait := &wire.WaitLock{Path: acquire.GetPath(), SessionId: acquire.GetSessionId()}
		response := a.submit(ctx, &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: wait}})
		if ctx.Err() != nil || response.GetError().GetCode() != wire.Code_UNAVAILABLE {
			return response
		}
		if a.handler.Service.IsDrainingHTTP() {
			return &wire.Response{Error: stoppingError}
		}
		if time.Since(startTime) > outageTimeout {
			refusedFor = 0 // The replica had accepted this wait.
		}
		if failure := probeRead(ctx, a.handler.Service, outageTimeout); failure != nil {
			return response
		}
		if refusedFor >= outageTimeout {
			return &wire.Response{Error: relayOnlyError}
		}
		time.Sleep(retryDelay)
	}
}

// withdrawWaiter continues in the background after outageTimeout, and tells the client to ask another replica.
func (a *acquireAttempt) withdrawWaiter(request *wire.Request) *wire.Response {
	responses := make(chan *wire.Response, 1)
	go func() { responses <- a.retryWithdrawal(request) }()
	select {
	case response := <-responses:
		switch response.GetError().GetCode() {
		case wire.Code_CODE_UNSPECIFIED, wire.Code_CANCELLED, wire.Code_FAILED_PRECONDITION, wire.Code_SESSION_EXPIRED,
			wire.Code_PERMISSION_DENIED:
			return response
		}
	case <-time.After(outageTimeout):
	}
	return wire.NewErrorResponse(wire.Code_OUTCOME_UNKNOWN,
		"session %d may still hold or await lock %q; repeat the request on another replica, or close the session",
		request.GetCancelAcquire().GetSessionId(), request.GetCancelAcquire().GetPath())
}

func (a *acquireAttempt) retryWithdrawal(request *wire.Request) *wire.Response {
	ctx, cancel := context.WithTimeout(context.Background(), withdrawalTimeout)
	defer cancel()
	for {
		response := a.submit(ctx, proto.CloneOf(request))
		if code := response.GetError().GetCode(); !code.IsRetryable() && code != wire.Code_OUTCOME_UNKNOWN {
			return response
		}
		if clock.Sleep(ctx, retryDelay) != nil {
			a.handler.Logger.Warn("lock waiter was not removed", "path", request.GetCancelAcquire().GetPath(),
				"session_id", request.GetCancelAcquire().GetSessionId(), "error", response.GetError().GetMessage())
			return response
		}
	}
}

// newWithdrawal returns the request that removes the waiter of the acquire with waiterID, or reports its grant.
func (a *acquireAttempt) newWithdrawal(
	acquire *wire.Acquire, waiterID *wire.RequestId, hasTimedOut bool,
) *wire.Request {
	description := a.describe()
	if description != nil && hasTimedOut {
		description.RemainingWaitMs = 0
	}
	withdrawal := &wire.CancelAcquire{
		Path: acquire.GetPath(), SessionId: acquire.GetSessionId(), KeepGrant: true, WaiterId: waiterID,
	}
	return &wire.Request{AcquireAttempt: description, Operation: &wire.Request_CancelAcquire{CancelAcquire: withdrawal}}
}

func newTimeoutResponse(acquire *wire.Acquire) *wire.Response {
	return wire.NewErrorResponse(wire.Code_LOCK_HELD, "lock %q was not granted within wait_ms", acquire.GetPath())
}

func isGranted(response *wire.Response) bool { return response.GetAcquire().GetSequencer() != 0 }
