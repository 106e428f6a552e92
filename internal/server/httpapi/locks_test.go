package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/base/clock"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestFencingAndDiagnosis(t *testing.T) {
	_, api := startCell(t)
	first, second := api.createSession("first"), api.createSession("second")
	require.Empty(t, api.getLock("/shards/7").Holders)
	stale := api.send("POST /v1/locks/shards/7", fmt.Sprintf(`{"session_id": %q, "value": "10.0.0.1:80"}`, first)).getField("sequencer")
	holder := decodeResponse[apijson.Lock](api.send("GET /v1/locks/shards/7?sequencer="+stale, "")).Holders[0]
	require.Equal(t, []string{"first", "10.0.0.1:80", "exclusive"}, []string{holder.SessionName, holder.Value, holder.Mode})
	require.NotEmpty(t, holder.AcquiredAt)
	api.send("POST /v1/locks/shards/7", formatAcquire(second, 0)).requireError(http.StatusConflict, "lock_held")
	repeated := api.send("POST /v1/locks/shards/7", formatAcquire(first, 1000)).requireError(http.StatusConflict, "already_held")
	require.Equal(t, stale, fmt.Sprint(repeated.Sequencer))
	api.send("PUT /v1/files/member?ephemeral_session_id="+first+"&lock=shards/7&sequencer="+stale, "").requireSuccess()

	session := decodeResponse[apijson.Session](api.send("GET /v1/sessions/"+first, ""))
	require.Equal(t, []string{"/shards/7"}, session.HeldLocks)
	require.Equal(t, []string{"/member"}, session.EphemeralFiles)
	require.Len(t, decodeResponse[apijson.SessionList](api.send("GET /v1/sessions", "")).Sessions, 2)
	require.Len(t, decodeResponse[apijson.LockList](api.send("GET /v1/lock-list/shards", "")).Locks, 1)
	require.EqualValues(t, 2, decodeResponse[apijson.Usage](api.send("GET /v1/usage", "")).SessionCount)

	api.send("DELETE /v1/sessions/"+first, "").requireSuccess()
	current := api.acquireLock("/shards/7", second)
	api.send("GET /v1/files/member", "").requireError(http.StatusNotFound, "not_found")
	api.send("PUT /v1/files/state?lock=/shards/7&sequencer="+current, "current").requireSuccess()
	for _, requestLine := range []string{"PUT /v1/files/state?lock=/shards/7&", "DELETE /v1/files/state?lock=/shards/7&", "GET /v1/locks/shards/7?"} {
		api.send(requestLine+"sequencer="+stale, "").requireError(http.StatusPreconditionFailed, "stale_sequencer")
	}
	require.Equal(t, "current", api.readFile("/state"))
	api.send("POST /v1/sessions/"+first+"/renew", "").requireError(http.StatusGone, "session_expired")
	api.send("POST /v1/locks/other", formatAcquire(first, 1000)).requireError(http.StatusGone, "session_expired")

	history := decodeResponse[apijson.LockHistory](api.send("GET /v1/lock-history/shards/7", "")).Events
	require.Len(t, history, 3)
	require.Equal(t, []string{"lock_released", "session_closed", "first"}, []string{history[1].Type, history[1].Cause, history[1].SessionName})
}

func TestSharedLock(t *testing.T) {
	_, api := startCell(t)
	for range 2 {
		api.send("POST /v1/locks/l", fmt.Sprintf(`{"session_id": %q, "mode": "shared"}`, api.createSession(""))).requireSuccess()
	}
	require.Len(t, api.getLock("/l").Holders, 2)
	api.send("POST /v1/locks/l", formatAcquire(api.createSession(""), 0)).requireError(http.StatusConflict, "lock_held")
}

// A client counts valid_for_ms from its last send, so a copy under an old key must extend the lease.
func TestRepeatedKeyDoesNotOverstateTheLease(t *testing.T) {
	_, api := startCell(t)
	sessionID := api.send("POST /v1/sessions", "", "Idempotency-Key: k").getField("session_id")
	getRemainingMs := func() int64 {
		return decodeResponse[apijson.Session](api.send("GET /v1/sessions/"+sessionID, "")).RemainingMs
	}
	renewal := "POST /v1/sessions/" + sessionID + "/renew"
	for _, requestLine := range []string{"POST /v1/sessions", renewal, renewal} {
		celltest.WaitUntil(t, func() error {
			if remainingMs := getRemainingMs(); remainingMs > 11400 {
				return fmt.Errorf("%d ms remain", remainingMs)
			}
			return nil
		})
		sentAt := clock.Now()
		lease := decodeResponse[sessionLease](api.send(requestLine, "", "Idempotency-Key: k"))
		require.Equal(t, sessionID, fmt.Sprint(lease.SessionID))
		require.EqualValues(t, 11760, lease.ValidForMs)
		require.GreaterOrEqual(t, getRemainingMs()+(clock.Now()-sentAt).Milliseconds(), lease.ValidForMs)
	}
	api.send("DELETE /v1/sessions/"+sessionID, "").requireSuccess()
	require.Zero(t, decodeResponse[sessionLease](api.send("POST /v1/sessions", "", "Idempotency-Key: k")).ValidForMs)
}
