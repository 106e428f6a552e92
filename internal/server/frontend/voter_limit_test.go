package frontend

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/pkitest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func (g *testGateway) setMembers(members ...*wire.MemberAddresses) {
	directory := &wire.MemberDirectory{Members: members}
	directory.SetChecksum()
	g.runOnLoop(func(core *gateway.Gateway) { core.SetDirectory(directory) })
}

func TestFullVoterRefersClientsToTheGatewaysAndAdmitsOperators(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	g := startGateway(t, Config{MaxVoterConnections: 1}, authority.Load("r1", pki.RoleReplica))
	g.setStatus(&wire.GatewayStatus{Name: "r1", Serving: true})
	worker, operator := authority.Load("worker", pki.RoleClient), authority.Load("root", pki.RoleOperator)
	voter, gatewayOnly := &wire.MemberAddresses{Name: "r1"}, &wire.MemberAddresses{Name: "g1", GatewayOnly: true}
	g.setMembers(voter, gatewayOnly)
	connect(t, g.address, worker)
	connect(t, g.address, worker) // The voter is idle, and the gateway-only member may have failed.
	g.service.meanQueueDelay.Store(int64(time.Hour))
	g.setMembers(voter)
	connect(t, g.address, worker) // The cell has no gateway-only member.

	g.setMembers(voter, gatewayOnly)
	_, hello, err := dialGateway(t, g.address, worker.ClientConfig())
	require.NoError(t, err)
	require.Equal(t, wire.Code_OVERLOADED, hello.GetError().GetCode())
	require.Equal(t, "r1", hello.GetStatus().GetName())
	require.NotNil(t, hello.GetMemberDirectory().FindMember("g1"))
	_, _, err = dialGateway(t, g.address, worker.OptionalClientConfig())
	require.True(t, pki.IsOptionalDialRefusal(err), "%v", err)
	require.EqualValues(t, 2, g.service.Statistics().RefusedConnections)
	require.Nil(t, operator.OptionalClientConfig())
	require.Nil(t, connect(t, g.address, operator).call(newPut("/file", nil)).Error)

	g.setMembers(&wire.MemberAddresses{Name: "r1", GatewayOnly: true}, gatewayOnly)
	connect(t, g.address, worker) // The limit is only for voters.
}

func TestVoterIsBusyOnlyWhileItsRequestsKeepWaiting(t *testing.T) {
	s := &Service{}
	isBusyAfter := func(roundCount int, delay time.Duration) bool {
		for range roundCount {
			s.observeQueueDelay([]input{{request: &gateway.Call{Origin: gateway.Origin{ArrivedAt: s.readClock() - delay}}}})
		}
		return time.Duration(s.meanQueueDelay.Load()) >= busyQueueDelay
	}
	virtualtime.RunTest(t, func(t *testing.T) {
		s.startedAt = time.Now()
		require.False(t, isBusyAfter(1, 10*busyQueueDelay))
		require.True(t, isBusyAfter(queueDelayRoundCount, 2*busyQueueDelay))
		require.False(t, isBusyAfter(queueDelayRoundCount, 0))
	})
}

func TestFullVoterAnswersOnlyTheDiscoveryOfAnHTTPClient(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	credentials, worker := authority.Load("r1", pki.RoleReplica), authority.Load("worker", pki.RoleClient)
	g := startGateway(t, Config{MaxVoterConnections: 1}, credentials)
	g.setStatus(&wire.GatewayStatus{Name: "r1", Serving: true})
	g.setMembers(&wire.MemberAddresses{Name: "r1"}, &wire.MemberAddresses{Name: "g1", GatewayOnly: true})
	connect(t, g.address, worker)
	g.service.meanQueueDelay.Store(int64(time.Hour))
	address := g.serveHTTP(func(http.ResponseWriter, *http.Request) {}, credentials)
	getStatusCode := func(caller *pki.Credentials, path string) int {
		transport := &http.Transport{TLSClientConfig: caller.ClientConfig(), DisableKeepAlives: true}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+path, nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusTooManyRequests, getStatusCode(worker, "/v1/files/a"))
	require.Equal(t, http.StatusOK, getStatusCode(worker, "/v1/discovery"))
	require.Equal(t, http.StatusOK, getStatusCode(authority.Load("root", pki.RoleOperator), "/v1/files/a"))
}

func TestMemberWithoutAPrimaryRefusesOnlyOptionalConnections(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	g := startGateway(t, Config{}, authority.Load("r1", pki.RoleReplica))
	worker := authority.Load("worker", pki.RoleClient)
	_, hello, err := dialGateway(t, g.address, worker.OptionalClientConfig())
	require.NoError(t, err)
	require.Nil(t, hello.Error)

	g.setStatus(&wire.GatewayStatus{})
	_, _, err = dialGateway(t, g.address, worker.OptionalClientConfig())
	require.True(t, pki.IsOptionalDialRefusal(err), "%v", err)
	require.False(t, pki.IsCredentialError(err))
	connect(t, g.address, worker)
	require.Zero(t, g.service.Statistics().FailedHandshakes)
}
