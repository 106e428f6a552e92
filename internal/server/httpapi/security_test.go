package httpapi

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/apijson"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestOtherOriginsAreRefused(t *testing.T) {
	_, api := startCell(t)
	api.send("PUT /v1/files/a", "secret").requireSuccess()
	for _, headers := range [][]string{
		{"Origin: http://other.example"},
		{"Origin: http://127.0.0.1:1"},
		{"Origin: null"},
		{"Sec-Fetch-Site: cross-site"},
		{"Sec-Fetch-Site: same-site"},
		// After DNS rebinding the browser considers the request same-origin.
		{"Host: other.example:7501"},
		{"Host: localhost.other.example", "Origin: http://localhost.other.example", "Sec-Fetch-Site: same-origin"},
	} {
		for _, requestLine := range []string{"GET /v1/files/a", "PUT /v1/files/a", "POST /v1/sessions", "GET /v1/watch/a", "GET /metrics", "OPTIONS /v1/files/a"} {
			response := api.send(requestLine, "", headers...)
			response.requireError(http.StatusForbidden, "permission_denied")
			require.Empty(t, response.header.Get("Access-Control-Allow-Origin"))
		}
	}
	for _, header := range []string{"Host: LOCALHOST:1", "Host: [::1]:1", "Origin: " + api.baseURL, "Sec-Fetch-Site: none"} {
		require.Equal(t, "secret", string(api.send("GET /v1/files/a", "", header).requireSuccess().body))
	}
}

func TestCertificatesAndAccessRules(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{TLS: true})
	replica := cell.WaitForBackups()[0]
	connectAs := func(name string, role pki.Role) *apiClient {
		return newAPIClient(t, cell.URL(replica), cell.Authority.Load(name, role).ClientConfig())
	}
	operator, alice, bob := connectAs("operator", pki.RoleOperator), connectAs("alice", pki.RoleClient), connectAs("bob", pki.RoleClient)
	roots := x509.NewCertPool()
	require.True(t, roots.AppendCertsFromPEM(cell.Authority.CertificatePEM))
	anonymous := newAPIClient(t, cell.URL(replica), &tls.Config{RootCAs: roots})
	for _, served := range routes {
		if requestLine := served.method + " " + served.pattern; served.isProbe {
			anonymous.waitForProbe(requestLine)
		} else {
			anonymous.send(requestLine, "").requireError(http.StatusUnauthorized, "unauthenticated")
		}
	}

	rule := &wire.AclRule{Path: "/alice", Principal: "alice", Permissions: wire.PermissionRead | wire.PermissionWrite | wire.PermissionLock}
	_, err := replica.Call(celltest.NewContext(t), &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}})
	require.NoError(t, err)
	require.Equal(t, []string{"read", "write", "lock"}, decodeResponse[apijson.ACLList](operator.send("GET /v1/acls", "")).Rules[0].Permissions)

	alice.send("PUT /v1/files/alice/a", "secret", keyHeader).requireSuccess()
	sessionID := alice.createSession("")
	for _, requestLine := range []string{
		"GET /v1/files/alice/a", "GET /v1/directories/alice", "GET /v1/watch/alice/a", "GET /v1/locks/alice/l", "GET /v1/lock-list/",
		"GET /v1/lock-history/alice/l", "GET /v1/members", "GET /v1/usage", "DELETE /v1/sessions/" + sessionID,
	} {
		bob.send(requestLine, "").requireError(http.StatusForbidden, "permission_denied")
	}
	bob.send("PUT /v1/files/alice/a", "secret", keyHeader).requireError(http.StatusForbidden, "permission_denied")
	bob.send("POST /v1/locks/alice/l", formatAcquire(sessionID, 1000)).requireError(http.StatusForbidden, "permission_denied")
	require.Empty(t, decodeResponse[apijson.SessionList](bob.send("GET /v1/sessions", "")).Sessions)
}

func TestEveryCopyOfAWaitReportsTheRemovalOfItsRule(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: true})
	replica := cell.Replicas[0]
	operator := newAPIClient(t, cell.URL(replica), cell.Authority.Load("operator", pki.RoleOperator).ClientConfig())
	alice := newAPIClient(t, cell.URL(replica), cell.Authority.Load("alice", pki.RoleClient).ClientConfig())
	setPermissions := func(permissions uint32) {
		rule := &wire.AclRule{Path: "/l", Principal: "alice", Permissions: permissions}
		_, err := replica.Call(celltest.NewContext(t), &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}})
		require.NoError(t, err)
	}
	setPermissions(wire.PermissionLock)
	for _, headers := range keyVariants {
		lock := &contendedLock{apiClient: operator, holderID: operator.createSession(""), waiterID: alice.createSession("")}
		lock.sequencer = lock.acquireLock("/l", lock.holderID)
		wait := lock.startWait(t.Context(), alice, longWaitMs, headers...)
		lock.waitForWaiterCount("/l", 1)
		setPermissions(0)
		lock.release()
		(<-wait).requireError(http.StatusForbidden, "permission_denied")
		setPermissions(wire.PermissionLock)
		if headers != nil {
			(<-lock.startWait(t.Context(), alice, longWaitMs, headers...)).requireError(http.StatusForbidden, "permission_denied")
		}
		require.Empty(t, lock.getLock("/l").Holders)
	}
}

// A denial would tell a client that has lost its response that the session neither holds nor awaits the lock.
func TestRepeatedAcquireWithoutAKeyReportsItsClaimAfterTheRemovalOfItsRule(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: true})
	replica := cell.Replicas[0]
	connectAs := func(name string, role pki.Role) *apiClient {
		return newAPIClient(t, cell.URL(replica), cell.Authority.Load(name, role).ClientConfig())
	}
	operator, alice, bob := connectAs("operator", pki.RoleOperator), connectAs("alice", pki.RoleClient), connectAs("bob", pki.RoleClient)
	setPermissions := func(permissions uint32) {
		rule := &wire.AclRule{Path: "/l", Principal: "alice", Permissions: permissions}
		_, err := replica.Call(celltest.NewContext(t), &wire.Request{Operation: &wire.Request_SetAcl{SetAcl: &wire.SetAcl{Rule: rule}}})
		require.NoError(t, err)
	}
	setPermissions(wire.PermissionLock)
	holderID, waiterID := alice.createSession(""), alice.createSession("")
	sequencer := alice.acquireLock("/l", holderID)
	alice.send("POST /v1/lock-queue/l", formatClaim(waiterID)).requireStatus(http.StatusNoContent)
	setPermissions(0)

	for _, body := range []string{formatClaim(holderID), formatAcquire(holderID, longWaitMs)} {
		repeat := alice.send("POST /v1/locks/l", body)
		repeat.requireError(http.StatusConflict, "already_held")
		require.Contains(t, string(repeat.body), sequencer)
		alice.send("POST /v1/locks/l", body, keyHeader+body).requireError(http.StatusForbidden, "permission_denied")
		denial := bob.send("POST /v1/locks/l", body)
		denial.requireError(http.StatusForbidden, "permission_denied")
		require.Contains(t, string(denial.body), "no lock permission", "the error must not reveal the claim")
	}
	alice.send("POST /v1/lock-queue/l", formatClaim(waiterID)).requireStatus(http.StatusNoContent)
	alice.send("DELETE /v1/locks/l?session_id="+holderID+"&sequencer="+sequencer, "").requireSuccess()
	for _, sessionID := range []string{holderID, waiterID} {
		alice.send("POST /v1/locks/l", formatAcquire(sessionID, longWaitMs)).requireError(http.StatusForbidden, "permission_denied")
	}
	require.Empty(t, operator.getLock("/l").Holders)
}
