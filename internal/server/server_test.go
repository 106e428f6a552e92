package server_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
	"github.com/rookline/lockcell/internal/testing/servertest"
)

func TestMain(m *testing.M) {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: dialNameServer}
	goleak.VerifyTestMain(m)
}

func TestConcurrentInitFormsOneCell(t *testing.T) {
	cell := servertest.New(t, servertest.Options{ReplicaCount: 5})
	cell.StartReplicas()
	ctx := celltest.NewContext(t)
	for _, member := range cell.Replicas {
		celltest.WaitForProblem(t, member, "belongs to no cell")
	}
	var requests errgroup.Group
	for _, member := range cell.Replicas {
		requests.Go(func() error {
			return localcell.WaitUntil(ctx, "initialize", func() error { return member.InitializeCell(ctx) })
		})
	}
	require.NoError(t, requests.Wait())
	cell.WaitUntilHealthy()
	cellIDs := map[uint64]bool{}
	for _, member := range cell.Replicas {
		status, err := member.GetStatus(ctx)
		require.NoError(t, err)
		cellIDs[status.CellId] = true
	}
	require.Len(t, cellIDs, 1)
}

func TestInitRefusesDifferentPeerLists(t *testing.T) {
	cell := servertest.New(t, servertest.Options{})
	first := cell.Replicas[0]
	first.Peers = maps.Clone(first.Peers)
	delete(first.Peers, "r3")
	cell.StartReplicas()
	celltest.WaitForProblem(t, first, "belongs to no cell")
	response, err := first.Call(celltest.NewContext(t), &wire.Request{Operation: &wire.Request_InitializeCell{InitializeCell: &wire.InitializeCell{}}})
	require.NoError(t, err)
	require.Contains(t, response.GetError().GetMessage(), "differ in the names in --peers")
	for _, member := range cell.Replicas {
		celltest.WaitForProblem(t, member, "belongs to no cell")
	}
}

func TestReplicaOfAnotherCellIsIgnoredAndKeepsItsData(t *testing.T) {
	cells := []*servertest.Cell{servertest.Start(t, servertest.Options{}), servertest.Start(t, servertest.Options{})}
	first, second := cells[0].Replicas[2], cells[1].Replicas[2]
	swapDisks := func() {
		first.Stop()
		second.Stop()
		first.Storage, second.Storage = second.Storage, first.Storage
		first.Start()
		second.Start()
	}
	for index, cell := range cells {
		celltest.PutFile(t, celltest.ConnectClient(t, cell.Endpoints()...), "/cell", fmt.Sprint(index))
	}
	load := celltest.StartLoad(t, cells[0].Endpoints(), 100)

	swapDisks()
	for _, misplaced := range []*servertest.Replica{first, second} {
		celltest.WaitForProblem(t, misplaced, "belongs to another cell")
	}
	load.WaitForProgress()
	swapDisks()
	for index, cell := range cells {
		cell.WaitUntilHealthy()
		for _, member := range cell.Replicas {
			celltest.RequireContent(t, celltest.ConnectClient(t, member.ClientAddress), "/cell", fmt.Sprint(index))
			require.NotContains(t, member.ReadLog(), "setting the data aside")
		}
	}
	load.Stop()
}

func TestStopEndsRequestsThatWaitForAMajority(t *testing.T) {
	cell := servertest.Start(t, servertest.Options{})
	primary, backups := cell.WaitUntilHealthy()
	watcher, err := celltest.ConnectClient(t, primary.ClientAddress).Watch(celltest.NewContext(t), "/file", client.WatchOptions{})
	require.NoError(t, err)
	defer watcher.Close()
	for _, backup := range backups {
		backup.Stop()
	}
	celltest.WaitForProblem(t, primary, "no primary")

	connection, ctx := localcell.NewConnection(primary.ClientAddress, nil), celltest.NewContext(t)
	defer connection.Close()
	var reader errgroup.Group
	reader.Go(func() error {
		response, err := connection.Call(ctx, &wire.Request{Operation: &wire.Request_GetUsage{GetUsage: &wire.GetUsage{}}})
		return errors.Join(err, localcell.ConvertError(response.GetError()))
	})
	time.Sleep(100 * time.Millisecond)
	primary.Stop()
	require.Error(t, reader.Wait())
	require.NoError(t, ctx.Err())
}

// The race detector checks the replacement of the engine and of the state under concurrent readers.
func TestReadersRunWhileTheDataIsReplaced(t *testing.T) {
	cell := servertest.Start(t, servertest.Options{})
	load := celltest.StartLoad(t, cell.Endpoints(), 4<<10)
	_, backups := cell.WaitUntilHealthy()
	replaced := backups[0]
	reader, administrator := celltest.ConnectClient(t, replaced.ClientAddress), celltest.ConnectClient(t, backups[1].ClientAddress)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for _, read := range []func() error{
		func() error { _, err := reader.List(ctx, "/load", client.ListOptions{}); return err },
		func() error { return reader.SaveBackup(ctx, io.Discard, nil) },
		func() error { _, err := fetchMetrics(replaced); return err },
	} {
		readers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				assert.NotErrorIs(t, read(), client.ErrRejected)
			}
		})
	}

	for count := 1; count <= 3; count++ {
		celltest.CompleteChange(t, func(ctx context.Context, mayHaveCompleted bool) error {
			if _, err := administrator.RemoveMember(ctx, replaced.Name); !mayHaveCompleted || !errors.Is(err, client.ErrNotFound) {
				return err
			}
			return nil
		})
		celltest.CompleteChange(t, func(ctx context.Context, _ bool) error {
			_, err := administrator.AddMember(ctx, replaced.Name, replaced.PeerAddress)
			return err
		})
		waitForMetrics(t, replaced, fmt.Sprint("lockcell_data_losses_total ", count), fmt.Sprint("lockcell_snapshots_installed_total ", count), "lockcell_ready 1")
	}
	load.Stop()
}
