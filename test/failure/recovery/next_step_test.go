package recovery_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// waitForNextStep returns the output of "lockcell status" once its first line matches pattern.
func waitForNextStep(t *testing.T, cell *celltest.Cell, pattern string) (output string) {
	t.Helper()
	expected := regexp.MustCompile(`\ANext step: .*` + pattern)
	celltest.WaitUntil(t, func() error {
		output, _ = celltest.RunCommand(t, cell, "status") // An unhealthy cell makes the command fail.
		if !expected.MatchString(output) {
			return fmt.Errorf("the status does not match %q:\n%s", expected, output)
		}
		return nil
	})
	t.Log(output)
	return output
}

func wipeDisks(t *testing.T, members ...*localcell.Replica) {
	t.Helper()
	celltest.KillReplicas(t, members...)
	for _, member := range members {
		require.NoError(t, os.RemoveAll(member.DataDirectory))
	}
}

func TestNextStepsLeadFromAWipedMajorityToARestoredCell(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{ReplicaCount: 5})
	celltest.RequireCommand(t, cell, "shards", "create", "/group", "--count=4")
	celltest.WaitForCurrentIndex(t, cell.Replicas)
	wipeDisks(t, cell.Replicas[2:]...)
	celltest.StartReplicas(t, cell.Replicas[2:4]...)
	waitForNextStep(t, cell, `start or reconnect r5\n`)
	celltest.StartReplicas(t, cell.Replicas[4])
	waitForNextStep(t, cell, `lost their data \(r3, r4, r5\).*'lockcell backup extract'`)

	celltest.KillReplicas(t, cell.Replicas...)
	backupPath := filepath.Join(t.TempDir(), "survivor")
	celltest.RequireCommand(t, cell, "backup", "extract", backupPath, "--data-dir", cell.Replicas[0].DataDirectory)
	wipeDisks(t, cell.Replicas...)
	for _, member := range cell.Replicas {
		celltest.RequireCommand(t, cell, "backup", "restore", backupPath, "--data-dir", member.DataDirectory)
	}
	celltest.StartReplicas(t, cell.Replicas[:4]...)
	waitForNextStep(t, cell, `no cell; r5 \S+ does not answer.*start them and run .lockcell init`)
	celltest.WaitForProblem(t, cell.Replicas[0], "no cell; r5")
	_, err := celltest.RunCommand(t, cell, "init", "--timeout=5s")
	require.ErrorContains(t, err, cell.Replicas[4].PeerAddress)

	celltest.StartReplicas(t, cell.Replicas[4])
	celltest.RequireCommand(t, cell, "init")
	require.NotContains(t, waitForNextStep(t, cell, `no lock is granted.*wait`), "shards_")

	output := celltest.RequireCommand(t, cell, "backup", "restore", backupPath, "--data-dir", t.TempDir(),
		"--grant-delay=0")
	require.Contains(t, output, "--grant-delay is raised from 0s to ")
}

func TestNextStepForAnEmptyReplicaAtANewAddress(t *testing.T) {
	cell := celltest.StartProcesses(t, celltest.Options{})
	var ports localcell.PortReservations
	defer ports.Close()
	addresses, err := ports.ReserveAddresses()
	require.NoError(t, err)
	moved := cell.Replicas[0]
	wipeDisks(t, moved)
	for index, argument := range moved.Arguments {
		moved.Arguments[index] = strings.ReplaceAll(argument, moved.PeerAddress, addresses.PeerAddress)
	}
	celltest.StartReplicas(t, moved)
	output := waitForNextStep(t, cell, "run 'lockcell member replace r1 "+addresses.PeerAddress+"'")
	require.NotContains(t, output, "does not answer")
	celltest.RequireCommand(t, cell, "member", "replace", "r1", addresses.PeerAddress)
	cell.WaitUntilHealthy()
}

func TestNextStepForAnOldAndARebootedDiskLosesNoWrite(t *testing.T) {
	cell := newRolledBackCell(t, 3)
	removeRecords(t, cell.others[1])
	celltest.StartReplicas(t, cell.Replicas...)
	waitForNextStep(t, cell.Cell, "Every voter is running.*run `lockcell confirm-disks`")
	celltest.RequireCommand(t, cell.Cell, "confirm-disks")
	celltest.RequireContent(t, celltest.ConnectClient(t, cell.Endpoints()...), "/file", "acknowledged")
}
