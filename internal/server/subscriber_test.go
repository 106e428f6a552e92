package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/registry"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server"
	"github.com/rookline/lockcell/internal/storage/backup"
	"github.com/rookline/lockcell/internal/storage/datadir"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
	"github.com/rookline/lockcell/internal/testing/virtualtime"
)

func waitUntilReady(t *testing.T, gateways ...*servertest.Replica) {
	t.Helper()
	for _, gateway := range gateways {
		celltest.WaitUntil(t, func() error {
			status, err := gateway.GetStatus(celltest.NewContext(t))
			if err == nil && !status.Ready {
				return errors.New(status.Problem)
			}
			return err
		})
	}
}

// listGateways returns the gateways in the status of member.
func listGateways(t *testing.T, member *servertest.Replica) []*wire.MemberStatus {
	t.Helper()
	status, err := member.GetStatus(celltest.NewContext(t))
	require.NoError(t, err)
	return slices.DeleteFunc(status.Members, func(listed *wire.MemberStatus) bool { return !listed.GatewayOnly })
}

func administer(ctx context.Context, member *servertest.Replica, request *wire.Administer) *wire.Error {
	response, err := member.Call(ctx, &wire.Request{Operation: &wire.Request_Administer{Administer: request}})
	if err != nil {
		return wire.NewError(wire.Code_UNAVAILABLE, "%v", err)
	}
	return response.Error
}

func TestGatewaysJoinServeAndVanishWithoutAnOperator(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		primary, _ := cell.WaitUntilHealthy()
		writer := cell.NewClient(cell.Endpoints()...)
		celltest.PutFile(t, writer, "/earlier", "from a snapshot")
		const gatewayCount = 7 // Three voters need relays for so many.
		for range gatewayCount {
			cell.AddGateway().Start()
		}
		waitUntilReady(t, cell.Gateways...)
		time.Sleep(3 * time.Second)
		listed := listGateways(t, primary)
		require.Len(t, listed, gatewayCount)
		leaf := slices.IndexFunc(listed, func(member *wire.MemberStatus) bool { return member.Parent[0] == 'g' })
		require.NotEqual(t, -1, leaf, "no gateway has a relay as its parent: %v", listed)
		leafName, relayName, ctx := listed[leaf].Name, listed[leaf].Parent, celltest.NewContext(t)

		user := cell.NewClient(cell.Gateways[leaf].ClientAddress)
		celltest.RequireContent(t, user, "/earlier", "from a snapshot")
		celltest.PutFile(t, user, "/later", "through the tree")
		celltest.RequireContent(t, writer, "/later", "through the tree")
		require.Nil(
			t,
			administer(ctx, cell.Gateways[leaf], &wire.Administer{Action: wire.Administer_CHECK_STOP, Name: leafName}),
		)
		addition := &wire.Administer{Action: wire.Administer_ADD_MEMBER, Name: leafName, PeerAddress: "localhost:1"}
		require.Contains(t, administer(ctx, primary, addition).GetMessage(), "joins and leaves by itself")

		cell.Gateways[slices.IndexFunc(listed, func(member *wire.MemberStatus) bool { return member.Name == relayName })].Stop()
		celltest.PutFile(t, user, "/later", "through another relay")
		time.Sleep(registry.Lease / 2)
		for _, member := range listGateways(t, primary) {
			require.Equal(t, member.Name != relayName, member.Reachable, member.Name)
		}
		time.Sleep(registry.Lease/2 + time.Second)
		listed = listGateways(t, primary)
		require.Len(t, listed, gatewayCount-1)
		for _, member := range listed {
			require.NotContains(t, []string{member.Name, member.Parent}, relayName)
		}
	})
}

func TestGatewayCatchesUpFromTheLogOrFromASnapshot(t *testing.T) {
	for _, retentionBytes := range []uint64{server.DefaultLogRetentionBytes, 0} {
		virtualtime.RunTest(t, func(t *testing.T) {
			cell := servertest.Start(t, servertest.Options{OnVirtualTime: true, Configure: func(config *server.Config) {
				config.LogRetentionBytes = retentionBytes
			}})
			gateway, writer := cell.AddGateway(), cell.NewClient(cell.Endpoints()...)
			gateway.Start()
			waitUntilReady(t, gateway)
			gateway.Stop()
			content := string(celltest.GenerateContent(200 << 10))
			for index := range 40 { // That exceeds the entries that a parent keeps in memory.
				celltest.PutFile(t, writer, fmt.Sprint("/files/", index), content)
			}
			time.Sleep(2 * time.Second)
			gateway.Start()
			waitUntilReady(t, gateway)
			celltest.RequireContent(t, cell.NewClient(gateway.ClientAddress), "/files/0", content)
			if retentionBytes == 0 {
				require.Regexp(t, `(?s)installing a snapshot.*installing a snapshot`, gateway.ReadLog())
			} else {
				require.NotRegexp(t, `(?s)installing a snapshot.*installing a snapshot`, gateway.ReadLog())
			}
		})
	}
}

func TestRunningGatewayMovesToTheRestoredCell(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		gateway, writer := cell.AddGateway(), cell.NewClient(cell.Endpoints()...)
		gateway.Start()
		celltest.PutFile(t, writer, "/file", "saved")
		var saved bytes.Buffer
		require.NoError(t, writer.SaveBackup(celltest.NewContext(t), &saved, nil))
		celltest.PutFile(t, writer, "/file", "lost")
		waitUntilReady(t, gateway)

		restoreCell := func(options backup.RestoreOptions) {
			for _, replica := range cell.Replicas {
				replica.Stop()
				replica.DataDirectory, replica.Storage.FS = t.TempDir(), nil // Restore writes to the real file system.
				_, err := backup.Restore(bytes.NewReader(saved.Bytes()), replica.DataDirectory, options)
				require.NoError(t, err)
			}
			cell.StartReplicas()
			cell.Initialize()
			time.Sleep(time.Second)
		}
		for generation := range uint64(2) { // The second cell shares only an ancestor with the first.
			restoreCell(backup.RestoreOptions{MinGeneration: generation + 1})
			waitUntilReady(t, gateway)
			celltest.RequireContent(t, cell.NewClient(gateway.ClientAddress), "/file", "saved")
			time.Sleep(time.Second)
			require.Len(t, listGateways(t, cell.Replicas[0]), 1)
		}

		restoreCell(backup.RestoreOptions{IsCopy: true})
		status, err := gateway.GetStatus(celltest.NewContext(t))
		require.NoError(t, err)
		require.Contains(t, status.Problem, "belongs to another cell")
	})
}

func TestLaterOfTwoGatewaysWithOneNameStaysRegistered(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		earlier, later := cell.AddGateway(), cell.AddGateway()
		later.Name = earlier.Name
		for _, gateway := range cell.Gateways {
			gateway.Start()
			waitUntilReady(t, gateway)
			time.Sleep(time.Second)
		}
		for range 20 {
			require.Equal(t, later.PeerAddress, listGateways(t, cell.Replicas[0])[0].PeerAddress)
			for _, gateway := range cell.Gateways {
				status, err := gateway.GetStatus(celltest.NewContext(t))
				require.NoError(t, err)
				require.True(t, status.Ready, status.Problem)
			}
			time.Sleep(310 * time.Millisecond)
		}
		require.Contains(t, earlier.ReadLog(), "has the same --name")

		later.Stop()
		time.Sleep(registry.Lease + time.Second)
		require.Equal(t, earlier.PeerAddress, listGateways(t, cell.Replicas[0])[0].PeerAddress)
	})
}

func TestDataDirectoryKeepsItsRole(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		gateway, voter := cell.AddGateway(), cell.Replicas[0]
		gateway.Start()
		waitUntilReady(t, gateway)
		gateway.Stop()
		voter.Stop()
		asVoter, asGateway := gateway.Config, voter.Config
		asVoter.Role, asGateway.Role = server.RoleVoter, server.RoleGateway
		require.ErrorContains(t, server.Run(t.Context(), asVoter), "created with --role gateway")
		require.ErrorContains(t, server.Run(t.Context(), asGateway), "created without --role gateway")
		voter.Start()
		cell.WaitUntilHealthy()
	})
}

func TestGatewayOnlyMemberChangesToTheGatewayRoleWithItsData(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		member, voter := cell.AddGateway(), cell.Replicas[0]
		member.Role, member.Peers = server.RoleVoter, maps.Clone(member.Peers)
		member.Peers[member.Name] = member.PeerAddress
		member.Start()
		changeMember := func(request *wire.Administer) {
			request.Name = member.Name
			require.Nil(t, administer(celltest.NewContext(t), voter, request))
		}
		address := member.Peers[member.Name]
		changeMember(&wire.Administer{Action: wire.Administer_ADD_MEMBER, PeerAddress: address, GatewayOnly: true})
		waitUntilReady(t, member)
		member.Stop()
		member.Role = server.RoleGateway
		member.Start()
		waitUntilReady(t, member)
		changeMember(&wire.Administer{Action: wire.Administer_REMOVE_MEMBER})
		time.Sleep(3 * time.Second)
		waitUntilReady(t, member)
		require.Len(t, listGateways(t, voter), 1)
		require.Equal(t, 1, strings.Count(member.ReadLog(), "installing a snapshot"))
	})
}

// A start discards a log that ends before the state, and the gateway's children could then not catch up from it.
func TestStoppedGatewayHasStoredEveryAppliedEntry(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		cell := servertest.Start(t, servertest.Options{OnVirtualTime: true})
		cell.WaitUntilHealthy()
		gateway := cell.AddGateway()
		gateway.Start()
		waitUntilReady(t, gateway)
		writer, stopped := cell.NewClient(cell.Replicas[0].ClientAddress), make(chan struct{})
		time.AfterFunc(110*time.Millisecond, func() {
			defer close(stopped)
			gateway.Stop()
		})
		for isStopped := false; !isStopped; {
			celltest.PutFile(t, writer, "/file", "content")
			select {
			case <-stopped:
				isStopped = true
			case <-time.After(time.Millisecond):
			}
		}
		directory, err := datadir.Open(gateway.DataDirectory, gateway.Storage)
		require.NoError(t, err)
		defer func() { require.NoError(t, directory.Close()) }()
		require.GreaterOrEqual(t, directory.Log().LastIndex(), servertest.ReadPosition(t, directory).Index)
	})
}
