package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/network/pki"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestClientAndStatusFindAGatewayOnlyMember(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{ReplicaCount: 1})
	writer := celltest.NewClient(t, client.Config{Endpoints: cell.Endpoints()})
	gateway, err := cell.AddGateway(celltest.NewContext(t), localcell.Addresses{})
	require.NoError(t, err)
	celltest.WaitUntil(t, func() error {
		celltest.PutFile(t, writer, "/a", "content")
		if !strings.Contains(cell.FetchPage(gateway, "/metrics"), `operation="transaction"`) {
			return errors.New("the gateway-only member has served no write")
		}
		return nil
	})
	runner.waitForOutput(gateway.ClientAddress, "status")

	runner.getOutput("member", "remove", gateway.Name)
	celltest.PutFile(t, writer, "/a", "content")
}

func TestStatusChecksTheMembersWithoutTheAdminPermission(t *testing.T) {
	t.Parallel()
	cell, runner := startTestCell(t, celltest.Options{TLS: true})
	cell.WaitUntilHealthy()
	_, backups := cell.WaitForRoles()
	require.NoError(t, backups[1].Kill())
	expected := "the primary cannot reach replica " + backups[1].Name
	tlsFlags := celltest.BuildTLSArguments(cell.Authority.Issue("monitor", pki.RoleClient))
	runner.withFlags(tlsFlags...).waitForOutput(expected, "status")
	result := commandRunner{t: t, flags: tlsFlags}.run("status", "--timeout=30s", "--endpoints="+backups[0].ClientAddress)
	require.Contains(t, result.requireExit(exitFailure, ""), expected)
}
