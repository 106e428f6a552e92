package network_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/privatenetwork"
)

// startCellWithHostNames starts three replicas that know each other only by host names. It requires a private network.
func startCellWithHostNames(t *testing.T) (cell *localcell.Cell, endpoints []string) {
	t.Helper()
	var peers []string
	config := localcell.Config{
		Executable: celltest.GetBinary(t), Directory: t.TempDir(), ReplicaCount: 3,
		GetArguments: func(string) []string { return []string{"--peers=" + strings.Join(peers, ",")} },
	}
	for number := 1; number <= config.ReplicaCount; number++ {
		config.Addresses = append(config.Addresses, localcell.Addresses{
			ClientAddress: fmt.Sprintf("127.0.0.1:740%d", number),
			HTTPAddress:   fmt.Sprintf("127.0.0.1:750%d", number),
			PeerAddress:   fmt.Sprintf("127.0.0.1:760%d", number),
		})
		peers = append(peers, fmt.Sprintf("r%d=r%[1]d.cell.test:760%[1]d", number))
		endpoints = append(endpoints, fmt.Sprintf("r%d.cell.test:740%[1]d", number))
	}
	cell, err := localcell.Start(celltest.NewContext(t), config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cell.Close()) })
	return cell, endpoints
}

// The resolver waits 5 s for the first server, which exceeds the timeouts of a dial and of the status command.
func TestFirstConnectionsWorkWhileOneNameServerIsSilent(t *testing.T) {
	if !privatenetwork.Enter(t) {
		return
	}
	privatenetwork.StartNameServers(t, 2)[0].IsSilent.Store(true)
	_, endpoints := startCellWithHostNames(t)
	celltest.PutFile(t, celltest.ConnectClient(t, endpoints...), "/greeting", "hello")
	output, err := exec.Command(celltest.GetBinary(t), "status", "--endpoints="+strings.Join(endpoints, ",")).Output()
	require.NoError(t, err, "%s", output)
}

func TestRollingRestartLosesNoLockWhileAllNameServersAreSilent(t *testing.T) {
	if !privatenetwork.Enter(t) {
		return
	}
	nameServer := privatenetwork.StartNameServers(t, 1)[0]
	cell, endpoints := startCellWithHostNames(t)
	holder := celltest.NewClient(t, client.Config{Endpoints: endpoints, DisableDiscovery: true})
	lock := celltest.AcquireLock(t, holder, "/lock")
	nameServer.IsSilent.Store(true)
	for _, replica := range cell.Replicas {
		celltest.KillReplicas(t, replica)
		celltest.StartReplicas(t, replica)
		require.NoError(t, cell.WaitUntilHealthy(celltest.NewContext(t)))
		// As the primary, the new process is connected to every peer. Two processes that have never met need the
		// resolver.
		celltest.TransferPrimary(t, holder, replica.Name)
		require.NoError(t, cell.WaitUntilHealthy(celltest.NewContext(t)))
		celltest.PutFile(t, holder, "/restarted", replica.Name)
	}
	require.True(t, lock.IsValid())
}
