package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// The routes of /v1/lock-queue are the three steps of a lock wait: Acquire, WaitLock and CancelAcquire.
// The position in the queue is replicated state, so it depends on no connection, proxy or replica.
const (
	defaultPollMs = 5_000
	// maxPollMs is below the 30 to 60 s after which proxies give up on a response.
	maxPollMs = 25_000
)

func joinLockQueue(c *call) *wire.Error {
	var body claimBody
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	acquire, failure := body.buildMessage(c.getPath(), true)
	if failure != nil {
		return failure
	}
	response, _ := c.newAcquireAttempt(noDeadline).submitAcquire(c.request.Context(), acquire)
	c.setResultHeaders(response)
	return c.writeOptionalGrant(response)
}

func pollLockQueue(c *call) *wire.Error {
	c.parameters.requireAll("session_id")
	wait := &wire.WaitLock{Path: c.getPath(), SessionId: c.parameters.getIdentifier("session_id")}
	waitMs := cmp.Or(c.parameters.getInteger("wait_ms", 1, maxPollMs), defaultPollMs)
	if c.parameters.failure != nil {
		return c.parameters.failure
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), time.Duration(waitMs)*time.Millisecond)
	defer cancel()
	response := c.submit(ctx, &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: wait}})
	if ctx.Err() != nil && response.GetError().GetCode() == wire.Code_UNAVAILABLE {
		response = &wire.Response{}
	}
	c.setResultHeaders(response)
	return c.writeOptionalGrant(response)
}

func leaveLockQueue(c *call) *wire.Error {
	c.parameters.requireAll("session_id")
	cancellation := &wire.CancelAcquire{
		Path:      c.getPath(),
		SessionId: c.parameters.getIdentifier("session_id"),
		KeepGrant: !c.parameters.getBool("release"),
	}
	if !cancellation.KeepGrant {
		c.parameters.requireAll("acquire_number")
	}
	if number := c.parameters.getIdentifier("acquire_number"); number != 0 {
		cancellation.AcquireId = &wire.RequestId{SessionId: cancellation.SessionId, Number: number}
	}
	response, _ := c.execute(&wire.Request{
		Id: c.id, AcquireAttempt: c.newAcquireAttempt(noDeadline).describe(),
		Operation: &wire.Request_CancelAcquire{CancelAcquire: cancellation},
	})
	return c.writeOptionalGrant(response)
}

// writeOptionalGrant answers 200 with the grant in response, or 204 if it has none. If response is a
// failure, it returns that and writes nothing.
func (c *call) writeOptionalGrant(response *wire.Response) *wire.Error {
	if isGranted(response) {
		c.writeJSON(http.StatusOK, grant{Sequencer: apijson.Uint64(response.GetAcquire().GetSequencer())})
	} else if response.GetError() == nil {
		c.writeHeader(http.StatusNoContent)
	}
	return response.GetError()
}
