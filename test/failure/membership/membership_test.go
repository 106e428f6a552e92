// Package membership_test follows the procedures of docs/operations on cells under load.
package membership_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

// operator runs "lockcell member" commands on a cell under load.
type operator struct {
	*celltest.Cell
	t    *testing.T
	load *celltest.Load
}

func startLoadedCell(t *testing.T, replicaCount int) *operator {
	t.Helper()
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: replicaCount})
	return &operator{cell, t, celltest.StartLoad(t, cell.Endpoints(), 100)}
}

// transferPrimary also repeats a transfer that an election has undone.
func (o *operator) transferPrimary(name string) {
	o.t.Helper()
	celltest.WaitUntil(o.t, func() error {
		o.requireSuccess("transfer-primary", name)
		if actual := o.WaitForPrimary().Name; actual != name {
			return fmt.Errorf("the primary is %s, expected %s", actual, name)
		}
		return nil
	})
}

func (o *operator) requireSuccess(arguments ...string) string {
	o.t.Helper()
	output := celltest.RequireCommand(o.t, o.Cell, append([]string{"member"}, arguments...)...)
	o.load.WaitForProgress()
	return output
}

func (o *operator) requireRefusal(expectedMessage string, arguments ...string) {
	o.t.Helper()
	_, err := celltest.RunCommand(o.t, o.Cell, append([]string{"member"}, arguments...)...)
	require.ErrorContains(o.t, err, expectedMessage)
	o.load.WaitForProgress()
}

func (o *operator) addMember() {
	o.t.Helper()
	added, err := o.AddReplica(celltest.NewContext(o.t))
	require.NoError(o.t, err)
	o.requireSuccess("add", added.Name, added.PeerAddress)
	o.WaitUntilHealthy()
}

func TestCellGrowsFromOneToThreeAndShrinks(t *testing.T) {
	cell := startLoadedCell(t, 1)
	cell.addMember()
	cell.addMember()
	cell.transferPrimary("r3")
	for _, removed := range slices.Backward(cell.Replicas[1:]) {
		require.NotContains(t, cell.requireSuccess("remove", removed.Name, "--endpoints", removed.ClientAddress),
			removed.Name)
		celltest.KillReplicas(t, removed)
	}
	cell.requireRefusal("majority", "remove", "r1")
	celltest.KillReplicas(t, cell.Replicas[0])
	celltest.StartReplicas(t, cell.Replicas[0])
	cell.load.Stop()
}

func TestRemovedPrimaryServesNothingUntilItIsAddedAgain(t *testing.T) {
	cell := startLoadedCell(t, 3)
	removed := cell.WaitForPrimary()
	require.NotContains(t, cell.requireSuccess("remove", removed.Name), removed.Name)
	celltest.WaitForProblem(t, removed, "was removed from the cell")
	celltest.RequireUnavailable(t, removed)
	cell.requireSuccess("add", removed.Name, removed.PeerAddress)
	cell.load.Stop()
	servertest.RequireEqualStates(t, cell.Cell, 3)
}

func TestChangesThatWouldLoseTheMajorityAreRefused(t *testing.T) {
	cell := startLoadedCell(t, 3)
	primary, backups := cell.WaitForRoles()
	stopped, running := backups[0], backups[1]
	// The commands follow at once: a member that has just stopped must not count as healthy.
	celltest.KillReplicas(t, stopped)
	for _, needed := range []*localcell.Replica{running, primary} {
		cell.requireRefusal("majority", "check-stop", needed.Name)
		cell.requireRefusal("majority", "remove", needed.Name)
		cell.requireRefusal("majority", "replace", needed.Name, stopped.HTTPAddress)
	}
	cell.requireRefusal("caught-up voter", "transfer-primary", stopped.Name)
	cell.requireRefusal(`no member "r9"`, "remove", "r9")
	cell.requireRefusal("already has peer address", "add", "r9", running.PeerAddress)
	cell.requireRefusal("exists with peer address", "add", running.Name, stopped.HTTPAddress)
	cell.requireSuccess("check-stop", stopped.Name)

	// A member that never starts gets no vote, so two running replicas remain a majority.
	cell.requireSuccess("add", "r9", stopped.HTTPAddress)
	cell.requireSuccess("remove", "r9")
	cell.requireSuccess("remove", stopped.Name)
	cell.load.Stop()
	servertest.RequireEqualStates(t, cell.Cell, 2)
}

func TestDestroyedMachineIsReplacedAtANewAddress(t *testing.T) {
	cell := startLoadedCell(t, 5)
	var ports localcell.PortReservations
	defer ports.Close()
	addresses, err := ports.ReserveAddresses()
	require.NoError(t, err)
	destroyed, backups := cell.WaitForRoles()
	absent := backups[0]
	celltest.KillReplicas(t, destroyed, absent)
	require.NoError(t, os.RemoveAll(destroyed.DataDirectory))
	for index, argument := range destroyed.Arguments {
		destroyed.Arguments[index] = strings.ReplaceAll(argument, destroyed.PeerAddress, addresses.PeerAddress)
	}
	celltest.StartReplicas(t, destroyed)
	cell.requireSuccess("replace", destroyed.Name, addresses.PeerAddress)
	cell.WaitUntilHealthy()
	cell.requireSuccess("transfer-primary", destroyed.Name)

	// This replica missed the change, and knows only the old address of its primary.
	celltest.StartReplicas(t, absent)
	cell.WaitUntilHealthy()
	// The stored membership overrides the outdated --peers of the other four.
	celltest.KillReplicas(t, cell.Replicas...)
	celltest.StartReplicas(t, cell.Replicas...)
	cell.load.Stop()
	servertest.RequireEqualStates(t, cell.Cell, 5)
}

func TestRollingRestartAndTransfersFailNoRequest(t *testing.T) {
	cell := startLoadedCell(t, celltest.SelectSize(3, 5))
	for range celltest.SelectSize(1, 10) {
		for _, restarted := range cell.Replicas {
			celltest.WaitUntil(t, func() error {
				previous := cell.WaitForPrimary()
				cell.requireSuccess("transfer-primary")
				if cell.WaitForPrimary() == previous {
					return fmt.Errorf("the primary is still %s", previous.Name)
				}
				return nil
			})
			cell.requireSuccess("transfer-primary", restarted.Name)
			celltest.WaitUntilStoppable(t, cell.Cell, restarted)
			require.NoError(t, restarted.Terminate())
			cell.load.WaitForProgress()
			celltest.StartReplicas(t, restarted)
			cell.WaitUntilHealthy()
		}
	}
	cell.load.Stop()
	servertest.RequireEqualStates(t, cell.Cell, len(cell.Replicas))
}
