package httpapi

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestHTTP2IsPreferredAndAuthenticated(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{ReplicaCount: 1, TLS: true})
	address := cell.Replicas[0].HTTPAddress
	credentials, err := pki.Load(cell.Authority.Issue("worker", pki.RoleClient))
	require.NoError(t, err)
	newDialer := func(protocols ...string) *tls.Dialer {
		config := credentials.ClientConfig()
		config.NextProtos = protocols
		return &tls.Dialer{Config: config}
	}

	for offer, expected := range map[string]string{"h2 http/1.1": "h2", "http/1.1": "http/1.1", "": ""} {
		connection, err := newDialer(strings.Fields(offer)...).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		require.Equal(t, expected, connection.(*tls.Conn).ConnectionState().NegotiatedProtocol)
		require.NoError(t, connection.Close())
	}

	// The scheme is http if a TLS tunnel carries the requests of a client without TLS.
	for _, scheme := range []string{"https://", "http://"} {
		api := newAPIClient(t, scheme+address, nil)
		transport := api.client.Transport.(*http.Transport)
		transport.DialContext, transport.DialTLSContext = newDialer("h2").DialContext, newDialer("h2").DialContext
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetHTTP2(true)
		transport.Protocols.SetUnencryptedHTTP2(true)
		require.Contains(t, api.send("PUT /v1/files/a", "").requireError(http.StatusForbidden, "permission_denied").Message, `"worker"`)
	}
}

// newAPIClient selects HTTP/2 by the name of this test.
func TestOverHTTP2(t *testing.T) {
	t.Run("files", TestFilesRoundTripOnEveryReplica)
	t.Run("conditions", TestConditionalRequests)
	t.Run("invalid requests", TestInvalidRequestsChangeNothing)
	t.Run("transactions", TestTransactionIsAtomic)
	t.Run("locks", TestFencingAndDiagnosis)
	t.Run("polls", TestQueuePositionOutlastsPollsAndReplicas)
	t.Run("disconnect", TestDisconnectLeavesNoWaiter)
	t.Run("watches", TestWatchResumesAfterWholeRevisions)
	t.Run("origins", TestOtherOriginsAreRefused)
	t.Run("certificates", TestCertificatesAndAccessRules)
	t.Run("stop during a write", TestGracefulStopFinishesAWriteThatHasBegun)
	t.Run("stop under load", TestGracefulStopFailsNoWriteOfABusyClient)
	t.Run("stop during a lock wait", TestGracefulStopAnswersALockWaitAndKeepsItsWaiter)
}

func TestOnlyThePrimaryMarksItsResponses(t *testing.T) {
	cell := celltest.Start(t, celltest.Options{})
	celltest.WaitUntil(t, func() error {
		primary := cell.WaitForPrimary()
		for _, replica := range cell.Replicas {
			value := connectToReplica(t, replica).send("GET /livez", "").header.Get("Lockcell-Primary")
			if (value == "true") != (replica == primary) {
				return fmt.Errorf("%s has Lockcell-Primary %q, and %s is the primary", replica.Name, value, primary.Name)
			}
		}
		return nil
	})
}
