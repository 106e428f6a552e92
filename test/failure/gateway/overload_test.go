package gateway_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/client"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/server/localcell"
	"github.com/rookline/lockcell/internal/testing/celltest"
)

// rawWatches are watches of /data on one connection. Like a client, they resume after an outage of the gateway.
type rawWatches struct {
	rawConnection
	cursorByTag map[uint64]uint64
}

func startRawWatches(t *testing.T, gateway *localcell.Replica, count int) rawWatches {
	t.Helper()
	watches := rawWatches{connectRaw(t, gateway), map[uint64]uint64{}}
	for index := range uint64(count) {
		watches.sendWatch(t, index+1)
	}
	for len(watches.cursorByTag) < count {
		require.Nil(t, watches.receiveResponse(t).Error)
	}
	return watches
}

func (w rawWatches) sendWatch(t *testing.T, tag uint64) {
	t.Helper()
	watch := &wire.Watch{Path: "/data", Recursive: true, AfterRevision: w.cursorByTag[tag]}
	require.NoError(t, w.Send(&wire.Request{Tag: tag, Operation: &wire.Request_Watch{Watch: watch}}))
}

func (w rawWatches) receiveResponse(t *testing.T) *wire.Response {
	t.Helper()
	response := w.rawConnection.receiveResponse(t)
	for strings.Contains(response.GetError().GetMessage(), outageText) {
		w.sendWatch(t, response.Tag)
		response = w.rawConnection.receiveResponse(t)
	}
	if batch := response.GetWatch(); batch != nil {
		w.cursorByTag[response.Tag] = batch.Cursor
	}
	return response
}

func TestStalledWatcherGetsAnErrorAndDelaysNobody(t *testing.T) {
	const watchCount, fileCount, maxRoundCount = 500, 1000, 200
	cell := startCell(t, celltest.Options{})
	gateway := cell.WaitForBackups()[0]
	config := client.Config{PinnedEndpoint: gateway.ClientAddress}
	stopWorker, c := startHealthyWorker(t, cell, config), celltest.NewClient(t, config)

	stalled := startRawWatches(t, gateway, watchCount)
	watcher, err := c.Watch(celltest.NewContext(t), "/data", client.WatchOptions{Recursive: true})
	require.NoError(t, err)
	defer watcher.Close()

	var expected []client.Revision
	for round, firstCursor := 1, watcher.Cursor(); !isCompacted(t, c, firstCursor+fileCount/10); round++ {
		require.Less(t, round, maxRoundCount, "the history was not compacted")
		require.NoError(t,
			stalled.Send(&wire.Request{Tag: watchCount + 1, Operation: &wire.Request_Ping{Ping: &wire.Ping{}}}))
		// Each file has its own directory, because the history stores a shared one only once.
		createFilesWithSuffix(t, c, "/data/", strings.Repeat("/"+strings.Repeat("x", 199), 5), fileCount)
		for len(expected) < round*fileCount {
			events, err := watcher.Next(celltest.NewContext(t))
			require.NoError(t, err)
			for _, event := range events {
				expected = append(expected, event.Revision)
			}
		}
		require.Len(t, expected, round*fileCount)
	}
	require.True(t, slices.IsSorted(expected))

	receivedCounts := map[uint64]int{}
	for endedCount := 0; endedCount < watchCount; {
		response := stalled.receiveResponse(t)
		for _, event := range response.GetWatch().GetEvents() {
			require.EqualValues(t, expected[receivedCounts[response.Tag]], event.Revision)
			receivedCounts[response.Tag]++
		}
		if response.Error != nil {
			require.Equal(t, wire.Code_HISTORY_COMPACTED, response.Error.Code)
			endedCount++
		}
	}
	stopWorker()
	requireBoundedMemory(t, gateway)
}

func isCompacted(t *testing.T, c *client.Client, revision client.Revision) bool {
	t.Helper()
	status, err := c.GetStatus(celltest.NewContext(t))
	require.NoError(t, err)
	watcher, err := c.Watch(celltest.NewContext(t), "/absent",
		client.WatchOptions{AfterRevision: min(revision, status.Revision)})
	if errors.Is(err, client.ErrHistoryCompacted) {
		return true
	}
	require.NoError(t, err)
	watcher.Close()
	return false
}

func TestConcurrentListingsOfALargeDirectory(t *testing.T) {
	const clientCount = 100
	fileCount := celltest.SelectSize(20_000, 300_000)
	cell := startCell(t, celltest.Options{})
	config := client.Config{Endpoints: cell.Endpoints()}
	createFiles(t, celltest.NewClient(t, config), "/large/", fileCount)
	stopWorker := startHealthyWorker(t, cell, config)
	runParallel(t, clientCount, clientCount, func(ctx context.Context, _ int) error {
		c, err := client.New(ctx, config)
		if err != nil {
			return err
		}
		defer c.Abort()
		listedCount, previousName := 0, ""
		for entry, err := range c.Walk(ctx, "/large") {
			if err != nil || entry.Name <= previousName {
				return errors.Join(err, fmt.Errorf("entry %q follows %q", entry.Name, previousName))
			}
			listedCount, previousName = listedCount+1, entry.Name
		}
		if listedCount != fileCount {
			return fmt.Errorf("listed %d files, expected %d", listedCount, fileCount)
		}
		return nil
	})
	stopWorker()
	requireBoundedMemory(t, cell.Replicas...)
}

func TestSlowReadersFloodsAndPartialFramesLeaveMemoryBounded(t *testing.T) {
	connectionCount := celltest.SelectSize(20, 100)
	cell := startCell(t, celltest.Options{})
	gateway := cell.WaitForPrimary()
	config := client.Config{PinnedEndpoint: gateway.ClientAddress}
	c := celltest.NewClient(t, config)
	_, err := c.Put(celltest.NewContext(t), "/large", make([]byte, wire.MaxFileSizeBytes))
	require.NoError(t, err)
	stopWorker := startHealthyWorker(t, cell, config)

	put := &wire.Transaction{Operations: []*wire.FileOperation{{Kind: wire.FileOperation_PUT, Path: "/flood"}}}
	for range connectionCount {
		for _, request := range []*wire.Request{
			{Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/large"}}},
			{Operation: &wire.Request_Transaction{Transaction: put}},
		} {
			neverRead := connectRaw(t, gateway)
			for request.Tag = 1; request.Tag <= 10_000; request.Tag++ {
				_ = neverRead.Send(request) // fails after an eviction
			}
		}
	}
	partialFrame := append(binary.BigEndian.AppendUint32(nil, wire.MaxClientFrameBytes),
		make([]byte, wire.MaxClientFrameBytes-1)...)
	for range maxResidentBytes / wire.MaxClientFrameBytes {
		_, _ = connectRaw(t, gateway).socket.Write(partialFrame)
	}
	file, err := c.Get(celltest.NewContext(t), "/large")
	require.NoError(t, err)
	require.Len(t, file.Content, wire.MaxFileSizeBytes)
	stopWorker()
	requireBoundedMemory(t, gateway)
}

func TestReplicaAtItsDescriptorLimitKeepsItsPeersAndFiles(t *testing.T) {
	const descriptorLimit = 512
	cell := celltest.Start(t, celltest.Options{InjectsFaults: true})
	limited := cell.WaitForBackups()[0]
	require.NoError(t, limited.Kill())
	limited.Arguments = append([]string{
		"-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, descriptorLimit), limited.Executable,
	}, limited.Arguments...)
	limited.Executable = "/bin/sh"
	require.NoError(t, limited.Start())
	cell.WaitUntilHealthy()
	c := celltest.NewClient(t, client.Config{PinnedEndpoint: limited.ClientAddress})

	var refusals []error
	for range descriptorLimit {
		if _, err := dialRaw(t, limited); err != nil {
			refusals = append(refusals, err)
		}
	}
	require.NotEmpty(t, refusals)
	require.ErrorContains(t, refusals[0], "limit of 256 connections")

	// The only majority is now the limited replica and a peer to which it needs new connections.
	others := slices.DeleteFunc(slices.Clone(cell.Replicas), func(replica *localcell.Replica) bool {
		return replica == limited
	})
	require.NoError(t, errors.Join(others[0].Kill(), others[0].Start()))
	cell.WaitUntilHealthy()
	require.NoError(t, others[1].Kill())
	_, err := c.Put(celltest.NewContext(t), "/file", nil)
	require.NoError(t, err)
	response, err := http.Get(cell.URL(limited) + "/livez")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
