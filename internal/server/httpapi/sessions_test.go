package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/apijson"
)

const (
	ownerSecret       = "0123456789abcdef"
	ownerSecretHeader = "Lockcell-Session-Secret: " + ownerSecret
	otherSecretHeader = "Lockcell-Session-Secret: fedcba9876543210"
)

func formatRequestID(sessionID string, number, lowestOutstanding int) string {
	return fmt.Sprintf("Lockcell-Request-Id: %s:%d:%d", sessionID, number, lowestOutstanding)
}

func TestNumberedRequestsTakeEffectOnceAndUseNoQuota(t *testing.T) {
	cell, api := startCell(t)
	const creation = `{"nonce": "000102030405060708090a0b0c0d0e0f", "lease_ms": 60000}`
	sessionID := api.send("POST /v1/sessions", creation).getField("session_id")
	revision := api.send("PUT /v1/files/a", "first", formatRequestID(sessionID, 1, 1)).getField("revision")
	api.send("PUT /v1/files/a", "second", formatRequestID(sessionID, 2, 1)).requireSuccess()
	for _, replica := range cell.Replicas {
		other := connectToReplica(t, replica)
		require.Equal(t, sessionID, other.send("POST /v1/sessions", creation).getField("session_id"))
		require.Equal(t, revision, other.send("PUT /v1/files/a", "first", formatRequestID(sessionID, 1, 1)).getField("revision"))
	}
	require.Equal(t, "second", api.readFile("/a"))
	api.send("PUT /v1/files/a", "third", formatRequestID(sessionID, 2, 1)).requireError(http.StatusUnprocessableEntity, "request_id_reused")

	api.send("DELETE /v1/files/a", "", formatRequestID(sessionID, 3, 3)).requireSuccess()
	api.send("PUT /v1/files/a", "first", formatRequestID(sessionID, 1, 1)).requireError(http.StatusServiceUnavailable, "outcome_unknown")
	require.Zero(t, decodeResponse[apijson.Usage](api.send("GET /v1/usage", "")).StoredBytes)
}

func TestEveryUseOfASessionRequiresItsSecret(t *testing.T) {
	_, api := startCell(t)
	const creation = `{"lease_ms": 60000}`
	sessionID := api.send("POST /v1/sessions", creation, ownerSecretHeader, keyHeader).getField("session_id")
	api.send("POST /v1/sessions", creation, otherSecretHeader, keyHeader).requireError(http.StatusUnprocessableEntity, "request_id_reused")
	otherID := api.send("POST /v1/sessions", creation, otherSecretHeader).getField("session_id")
	sequencer := api.send("POST /v1/locks/held", formatClaim(sessionID), ownerSecretHeader).getField("sequencer")
	// The withdrawal after a timeout has the secret too.
	api.send("POST /v1/locks/held", formatAcquire(otherID, 1), otherSecretHeader).requireError(http.StatusConflict, "lock_held")

	ephemeralPut := `{"operations": [{"type": "put", "path": "/a", "content": "", "ephemeral_session_id": "` + sessionID + `"`
	api.send("POST /v1/transactions", ephemeralPut+`, "ephemeral_session_secret": "`+ownerSecret+`"}]}`,
		formatRequestID(otherID, 1, 1), otherSecretHeader).requireSuccess()
	api.send("PUT /v1/files/a?ephemeral_session_id="+sessionID, "",
		formatRequestID(otherID, 2, 2), otherSecretHeader, "Lockcell-Ephemeral-Session-Secret: "+ownerSecret).requireSuccess()

	for _, test := range []struct {
		requestLine, body string
		headers           []string
	}{
		{"POST /v1/sessions/" + sessionID + "/renew", "", nil},
		{"POST /v1/locks/try", formatClaim(sessionID), nil},
		{"POST /v1/locks/wait", formatAcquire(sessionID, longWaitMs), nil},
		{"POST /v1/lock-queue/queued", formatClaim(sessionID), nil},
		{"DELETE /v1/lock-queue/queued?session_id=" + sessionID, "", nil},
		{"PUT /v1/files/a?ephemeral_session_id=" + sessionID, "", nil},
		{"POST /v1/transactions", ephemeralPut + `}]}`, nil},
		{"PUT /v1/files/a", "", []string{formatRequestID(sessionID, 1, 1)}},
		{"DELETE /v1/locks/held?session_id=" + sessionID + "&sequencer=" + sequencer, "", nil},
		{"DELETE /v1/sessions/" + sessionID, "", nil},
	} {
		api.send(test.requestLine, test.body, test.headers...).requireError(http.StatusForbidden, "permission_denied")
		api.send(test.requestLine, test.body, append(test.headers, otherSecretHeader)...).requireError(http.StatusForbidden, "permission_denied")
		api.send(test.requestLine, test.body, append(test.headers, ownerSecretHeader)...).requireSuccess()
	}
}

func TestRenewalOfSeveralSessionsReportsEachFailure(t *testing.T) {
	_, api := startCell(t)
	const creation = `{"lease_ms": 60000}`
	ownID := api.send("POST /v1/sessions", creation, ownerSecretHeader).getField("session_id")
	otherID := api.send("POST /v1/sessions", creation, otherSecretHeader).getField("session_id")
	response := api.send("POST /v1/renewals", fmt.Sprintf(`{"session_ids": ["1", %q, %q]}`, ownID, otherID), ownerSecretHeader)
	require.JSONEq(t, fmt.Sprintf(`{"valid_for_ms": 58800, "ended_session_ids": ["1", %[1]q], "denied_session_ids": [%[1]q]}`, otherID),
		string(response.requireSuccess().body))
	for _, body := range []string{`{}`, `{"session_ids": "1"}`, `{"session_ids": [1]}`, `{"session_ids": [""]}`} {
		api.send("POST /v1/renewals", body).requireError(http.StatusBadRequest, "invalid_argument")
	}
}
