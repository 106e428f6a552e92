package httpapi

import (
	"fmt"

	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

type renewalResult struct {
	// ValidForMs is that of the shortest lease among the renewed sessions.
	ValidForMs       int64            `json:"valid_for_ms"`
	EndedSessionIDs  []apijson.Uint64 `json:"ended_session_ids"`
	DeniedSessionIDs []apijson.Uint64 `json:"denied_session_ids"`
}

// renewSessions renews sessions that share a secret, in one log command.
func renewSessions(c *call) *wire.Error {
	c.isIdempotent = true
	var body struct {
		SessionIDs []string `json:"session_ids"`
	}
	if failure := c.decodeBody(&body, maxSmallBodyBytes); failure != nil {
		return failure
	}
	renew := &wire.RenewSessions{}
	for index, text := range body.SessionIDs {
		sessionID, failure := apijson.ParseIdentifier(fmt.Sprintf("session_ids[%d]", index), text)
		if failure != nil {
			return failure
		}
		renew.SessionIds = append(renew.SessionIds, sessionID)
	}
	return respond(c, &wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renew}}, newRenewalResult)
}

func newRenewalResult(response *wire.Response) renewalResult {
	result := response.GetRenew()
	return renewalResult{
		ValidForMs:       getValidForMs(result.GetLeaseMs()),
		EndedSessionIDs:  apijson.NewUint64List(result.GetEndedSessionIds()),
		DeniedSessionIDs: apijson.NewUint64List(result.GetDeniedSessionIds()),
	}
}
