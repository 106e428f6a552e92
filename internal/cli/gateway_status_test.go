package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

func TestClientAndStatusFindAGatewayOnlyMember(t *testing.T) {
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
