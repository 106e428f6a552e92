package httpapi

import (
	"cmp"
	"net/http"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxLockWait bounds the field wait_ms.
const maxLockWait = 24 * time.Hour

// claimBody describes the claim of a session on a lock.
type claimBody struct {
	SessionID   string  `json:"session_id"`
	Mode        *string `json:"mode"`
	Value       string  `json:"value"`
	LockDelayMs uint32  `json:"lock_delay_ms"`
}

type acquireBody struct {
	claimBody
	WaitMs uint32 `json:"wait_ms"`
}

type grant struct {
	Sequencer apijson.Uint64 `json:"sequencer"`
}

func (b *claimBody) buildMessage(path string, waits bool) (acquire *wire.Acquire, failure *wire.Error) {
	acquire = &wire.Acquire{Path: path, Wait: waits, Value: []byte(b.Value), LockDelayMs: b.LockDelayMs}
	switch {
	case b.Mode == nil || *b.Mode == "exclusive":
	case *b.Mode == "shared":
		acquire.Mode = wire.LockMode_SHARED
	default:
		return nil, newInvalidError(`field mode is %.100q, expected "exclusive" or "shared"`, *b.Mode)
	}
	acquire.SessionId, failure = apijson.ParseIdentifier("field session_id", b.SessionID)
	return acquire, failure
}

func acquireLock(c *call) *wire.Error {
	var body acquireBody
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	if int64(body.WaitMs) > maxLockWait.Milliseconds() {
		return newInvalidError("field wait_ms is %d, the limit is %d", body.WaitMs, maxLockWait.Milliseconds())
	}
	if body.WaitMs > 0 && c.id.GetSessionId() != 0 {
		return newInvalidError("field wait_ms cannot be combined with header %s; use /v1/lock-queue", headerRequestID)
	}
	acquire, failure := body.buildMessage(c.getPath(), body.WaitMs > 0)
	if failure != nil {
		return failure
	}
	attempt := c.newAcquireAttempt(time.Duration(body.WaitMs) * time.Millisecond)
	response := attempt.execute(acquire)
	if c.id.GetKey() != "" && response.GetError().GetCode() == wire.Code_REQUEST_ID_REUSED {
		// Copies may differ in wait_ms, so the stored result can be that of an acquire with the other value of Wait.
		acquire = proto.CloneOf(acquire)
		acquire.Wait = !acquire.GetWait()
		response = attempt.execute(acquire)
	}
	c.setResultHeaders(response)
	return c.writeOptionalGrant(response)
}

func releaseLock(c *call) *wire.Error {
	c.parameters.requireAll("session_id", "sequencer")
	release := &wire.Release{
		Path:      c.getPath(),
		SessionId: c.parameters.getIdentifier("session_id"),
		Sequencer: c.parameters.getIdentifier("sequencer"),
	}
	return respond(c, &wire.Request{Id: c.id, Operation: &wire.Request_Release{Release: release}}, apijson.NewRevision)
}

func getLock(c *call) *wire.Error {
	sequencer := c.parameters.getIdentifier("sequencer")
	read := &wire.Request{Operation: &wire.Request_GetLock{GetLock: &wire.GetLock{Path: c.getPath()}}}
	if sequencer == 0 {
		return respond(c, read, func(response *wire.Response) apijson.Lock { return apijson.NewLock(response.GetLock()) })
	}
	// The list of holders cannot replace the check: it can be truncated, and can have an expired session that awaits its removal.
	newCheck := func() *wire.Request {
		check := &wire.CheckSequencer{Path: c.getPath(), Sequencer: sequencer}
		return &wire.Request{Operation: &wire.Request_CheckSequencer{CheckSequencer: check}}
	}
	responses := make([]*wire.Response, 2)
	c.handler.Service.ExecuteAll(c.request.Context(), []*wire.Request{read, newCheck()}, c.caller, responses)
	lock, check := responses[0], responses[1]
	c.setResultHeaders(check)
	if failure := cmp.Or(lock.GetError(), check.GetError()); failure != nil {
		return failure
	}
	// Otherwise the grant could have ended before the holders were listed.
	if check.GetRevision() < lock.GetRevision() {
		if _, failure := c.execute(newCheck()); failure != nil {
			return failure
		}
	}
	c.writeJSON(http.StatusOK, apijson.NewLock(lock.GetLock()))
	return nil
}

func listLocks(c *call) *wire.Error {
	list := &wire.ListLocks{Path: c.getDirectoryPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_ListLocks{ListLocks: list}}, apijson.NewLockList)
}

func getLockHistory(c *call) *wire.Error {
	read := &wire.GetLockHistory{Path: c.getPath(), PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_GetLockHistory{GetLockHistory: read}}, apijson.NewLockHistory)
}
