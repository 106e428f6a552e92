package membership_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// requireGatewayOnlyReports checks what the commands and the metrics say about a healthy gateway-only member.
func requireGatewayOnlyReports(t *testing.T, cell *celltest.Cell, member *localcell.Replica) {
	t.Helper()
	var status, metrics string
	celltest.WaitUntil(t, func() (err error) {
		if _, err = cell.TryFetchPage(member, "/readyz"); err == nil {
			status, err = celltest.RunCommand(t, cell, "status")
		}
		return err
	})
	require.Regexp(t, member.Name+` +gateway-only`, status)
	require.Regexp(t, member.Name+` +\S+ +gateway-only`, celltest.RequireCommand(t, cell, "member", "list"))
	celltest.WaitUntil(t, func() error {
		// Only a replica that is still the primary reports on the members.
		metrics = cell.FetchPage(cell.WaitForPrimary(), "/metrics")
		if !strings.Contains(metrics, "lockcell_member_healthy{") {
			return errors.New("the metrics describe no member")
		}
		return nil
	})
	require.Contains(t, metrics, fmt.Sprintf("lockcell_member_lag_entries{member=%q}", member.Name))
	require.NotContains(t, metrics, fmt.Sprintf("lockcell_member_healthy{member=%q}", member.Name))
}

func TestGatewayOnlyMemberServesThroughFailoversAndRepair(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	voters := cell.Replicas
	member, err := cell.AddReplica(celltest.NewContext(t))
	require.NoError(t, err)
	celltest.RequireCommand(t, cell, "member", "add", member.Name, member.PeerAddress, "--gateway-only")
	requireGatewayOnlyReports(t, cell, member)
	administrator := celltest.ConnectClient(t, cell.Endpoints()...)
	status, err := administrator.AddGatewayOnlyMember(celltest.NewContext(t), member.Name, member.PeerAddress)
	require.NoError(t, err, "the addition is idempotent")
	require.True(t, status.Members[len(voters)].IsGatewayOnly)

	load := celltest.StartLoad(t, []string{member.ClientAddress}, 1<<10)
	for range 3 {
		cell.RestartPrimary()
		load.WaitForProgress()
	}
	celltest.KillReplicas(t, voters...)
	celltest.StartReplicas(t, voters...)
	load.WaitForProgress()

	celltest.KillReplicas(t, member)
	require.NoError(t, os.RemoveAll(member.DataDirectory))
	celltest.StartReplicas(t, member)
	requireGatewayOnlyReports(t, cell, member)
	load.WaitForProgress()
	load.Stop()

	celltest.KillReplicas(t, voters[1:]...)
	celltest.WaitForProblem(t, member, "no primary")
	celltest.RequireUnavailable(t, member)
	celltest.StartReplicas(t, voters[1:]...)
	cell.WaitUntilHealthy()

	require.NotContains(t, celltest.RequireCommand(t, cell, "member", "remove", member.Name), member.Name)
	celltest.WaitForProblem(t, member, "removed from the cell")
}
