package httpapi

import (
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// sessionLease is the response to the creation or renewal of a session.
type sessionLease struct {
	SessionID apijson.Uint64 `json:"session_id"`
	// ValidForMs counts from the time at which the client sent the request, and allows for clock drift.
	ValidForMs int64 `json:"valid_for_ms"`
}

func getValidForMs(leaseMs uint32) int64 {
	return clock.SubtractDriftMargin(time.Duration(leaseMs) * time.Millisecond).Milliseconds()
}

func (c *call) writeSessionLease(sessionID uint64, leaseMs uint32) {
	c.writeJSON(http.StatusOK, sessionLease{SessionID: apijson.Uint64(sessionID), ValidForMs: getValidForMs(leaseMs)})
}

func (c *call) getSessionID() uint64 {
	sessionID, failure := apijson.ParseIdentifier("the session ID in the URL", c.resource)
	c.parameters.recordFailure(failure)
	return sessionID
}

func createSession(c *call) *wire.Error {
	var body struct {
		Name    string  `json:"name"`
		LeaseMs uint32  `json:"lease_ms"`
		Nonce   *string `json:"nonce"`
	}
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	create := &wire.CreateSession{Name: body.Name, LeaseMs: body.LeaseMs}
	if body.Nonce != nil {
		var err error
		if create.Nonce, err = hex.DecodeString(*body.Nonce); err != nil || len(create.Nonce) != wire.SessionNonceBytes {
			return newInvalidError("field nonce is %.100q, expected %d hexadecimal digits", *body.Nonce, hex.EncodedLen(wire.SessionNonceBytes))
		}
		c.isIdempotent = true
	} else if c.id == nil {
		create.Nonce = make([]byte, wire.SessionNonceBytes)
		rand.Read(create.Nonce)
	}
	response, failure := c.execute(&wire.Request{Id: c.id, Operation: &wire.Request_CreateSession{CreateSession: create}})
	if failure != nil {
		return failure
	}
	sessionID, leaseMs := response.GetSession().GetId(), response.GetSession().GetLeaseMs()
	if response.GetDeduplicated() {
		// The stored lease began with an earlier copy of the request, but the client counts from the
		// send time of this one. A session that has ended since is valid for 0 ms.
		leaseMs, failure = c.renewLease(sessionID)
		if failure != nil && failure.GetCode() != wire.Code_SESSION_EXPIRED {
			return wire.NewError(wire.Code_OUTCOME_UNKNOWN, "session %d was created but could not be renewed: %s", sessionID, failure.GetMessage())
		}
		c.setResultHeaders(response)
	}
	c.writeSessionLease(sessionID, leaseMs)
	return nil
}

// renewSession ignores Idempotency-Key: a stored result would report a lease that was not extended.
func renewSession(c *call) *wire.Error {
	c.isIdempotent = true
	if failure := c.decodeBody(&struct{}{}, maxSmallBodyBytes); failure != nil {
		return failure
	}
	sessionID := c.getSessionID()
	leaseMs, failure := c.renewLease(sessionID)
	if failure == nil {
		c.writeSessionLease(sessionID, leaseMs)
	}
	return failure
}

func (c *call) renewLease(sessionID uint64) (leaseMs uint32, failure *wire.Error) {
	renew := &wire.RenewSessions{SessionIds: []uint64{sessionID}}
	response, failure := c.execute(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renew}})
	if len(response.GetRenew().GetDeniedSessionIds()) > 0 {
		return 0, wire.NewError(wire.Code_PERMISSION_DENIED, "header %s is not the secret of session %d", headerSessionSecret, sessionID)
	}
	if len(response.GetRenew().GetEndedSessionIds()) > 0 {
		return 0, wire.NewError(wire.Code_SESSION_EXPIRED, "session %d has ended or was revoked; stop using its locks and create a new session", sessionID)
	}
	return response.GetRenew().GetLeaseMs(), failure
}

func closeSession(c *call) *wire.Error {
	operation := &wire.Request_CloseSession{CloseSession: &wire.CloseSession{SessionId: c.getSessionID()}}
	return respond(c, &wire.Request{Id: c.id, Operation: operation}, apijson.NewRevision)
}

func getSession(c *call) *wire.Error {
	operation := &wire.Request_GetSession{GetSession: &wire.GetSession{SessionId: c.getSessionID()}}
	return respond(c, &wire.Request{Operation: operation}, apijson.NewSession)
}

func listSessions(c *call) *wire.Error {
	list := &wire.ListSessions{PageToken: c.parameters.getPageToken(), PageSize: c.parameters.getPageSize()}
	return respond(c, &wire.Request{Operation: &wire.Request_ListSessions{ListSessions: list}}, apijson.NewSessionList)
}
