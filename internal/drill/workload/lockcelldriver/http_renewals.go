package lockcelldriver

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/drill/history"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// maxRenewedSessions keeps a renewal within the API's limit on the size of its body.
const maxRenewedSessions = 500

// runRenewals renews, together, all sessions of the client that have the given lease.
func (c *httpClient) runRenewals(lease time.Duration) {
	for clock.Sleep(c.lifetime, lease/3) == nil {
		sessions := slices.DeleteFunc(c.listSessions(), func(s *httpSession) bool { return s.lease != lease || s.hasStopped() })
		for batch := range slices.Chunk(sessions, maxRenewedSessions) {
			c.renewSessions(batch)
		}
	}
}

func (c *httpClient) renewSessions(sessions []*httpSession) {
	renew := &wire.RenewSessions{}
	for _, session := range sessions {
		renew.SessionIds = append(renew.SessionIds, session.id)
	}
	body, _ := json.Marshal(map[string][]apijson.Uint64{"session_ids": apijson.NewUint64List(renew.SessionIds)}) // It cannot fail.
	call := newJSONPost("/v1/renewals", string(body), &wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: renew}})
	var reply struct {
		sessionLease
		EndedSessionIDs []apijson.Uint64 `json:"ended_session_ids"`
	}
	call.decodeResult = func(_ http.Header, body []byte, response *wire.Response) error {
		err, result := json.Unmarshal(body, &reply), &wire.RenewResult{}
		for _, sessionID := range reply.EndedSessionIDs {
			result.EndedSessionIds = append(result.EndedSessionIds, uint64(sessionID))
		}
		response.Result = &wire.Response_Renew{Renew: result}
		return err
	}
	var sendTime time.Duration
	call.record = func(base history.Record, request *wire.Request, response *wire.Response) {
		sendTime = base.Sent
		c.recordCall(base, request, response)
	}
	response, err := c.execute(c.lifetime, call)
	for _, session := range sessions {
		if err != nil || slices.Contains(response.GetRenew().GetEndedSessionIds(), session.id) {
			session.expire()
		} else {
			session.extendLease(reply.getDeadline(sendTime))
		}
	}
}
