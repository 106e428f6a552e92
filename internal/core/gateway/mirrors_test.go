package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newMirrorWatch(path string) *wire.Request {
	request := newWatch(path, 0)
	request.GetWatch().TreeUpdates = true
	return request
}

// publishUntilPushed repeats a write that a progress notification has overtaken, since that replaces its update.
func publishUntilPushed(g *testGateway, c *testClient, path string, content []byte) (revision uint64, batch *wire.WatchBatch) {
	for batch.GetUpdate() == nil {
		revision = g.mutate(newPut(path, content)).Revision
		batch = c.receiveBatchAt(revision)
	}
	return revision, batch
}

func (c *testClient) receiveBatchAt(revision uint64) *wire.WatchBatch {
	for {
		response := c.receive()
		require.Nil(c.t, response.Error)
		if response.GetWatch().GetCursor() >= revision {
			return response.GetWatch()
		}
	}
}

func TestMirrorWatchReceivesFilesOnlyWithinTheBufferMemory(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	c, content := g.connect(), make([]byte, 16<<10)
	invalid := newMirrorWatch("/a")
	invalid.GetWatch().Locks = true
	requireCode(t, wire.Code_INVALID_ARGUMENT, c.call(invalid))
	require.Nil(t, c.call(newMirrorWatch("/a")).Error)

	g.mutate(newPut("/ab", nil))
	revision, batch := publishUntilPushed(g, c, "/a/b", content)
	require.Less(t, batch.UpdateAfterRevision, revision)
	require.Equal(t, revision, batch.Update.Cursor.Revision)
	require.Len(t, batch.Update.Files, 1)
	require.Equal(t, content, batch.Update.Files[0].Content)

	const usedBytes = DefaultMaxBufferedBytes * 5 / 8
	g.service.memory.Add(usedBytes)
	defer g.service.memory.Add(-usedBytes)
	require.Nil(t, c.receiveBatchAt(g.mutate(newPut("/a/b", content)).Revision).Update)
}

func TestMirrorRoundsAreBoundedAndServeEveryWatch(t *testing.T) {
	var table mirrorTable
	key, watches := mirrorQueueKey{path: "/a"}, make([]*mirrorWatch, maxMirrorsPerRound+1)
	for index := range watches {
		watches[index] = &mirrorWatch{revision: 12}
		require.Equal(t, index == 0, table.enqueueWatch(key, watches[index], 20))
	}
	runRound := func(revision uint64, duringRead func()) []*mirrorWatch {
		_, afterRevision := table.startRound(key)
		duringRead()
		return table.finishRound(key, &wire.WatchBatch{Cursor: revision, Update: &wire.TreeUpdate{}, UpdateAfterRevision: afterRevision})
	}
	watches[1].revision = 11
	require.Equal(t, watches[:maxMirrorsPerRound], runRound(20, func() { table.enqueueWatch(key, watches[0], 21) }))

	// The read of this round starts after the revision of older, which therefore needs another.
	older := &mirrorWatch{revision: 10}
	require.Equal(t, []*mirrorWatch{watches[maxMirrorsPerRound], watches[0]}, runRound(21, func() { table.enqueueWatch(key, older, 20) }))
	require.False(t, table.enqueueWatch(key, watches[maxMirrorsPerRound], 21))
	require.Equal(t, []*mirrorWatch{older}, runRound(21, func() {}))

	table.enqueueWatch(key, older, 22)
	require.Equal(t, []*mirrorWatch{older}, table.finishRound(key, &wire.WatchBatch{}))
	oldest, _ := table.startRound(key)
	require.Nil(t, oldest)
	require.Empty(t, table.queues)
}
