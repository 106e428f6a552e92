package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

// requireEvents checks that c, which has only the watch request, has received exactly the matching events of history.
func requireEvents(t *testing.T, c *testClient, request *wire.Watch, history []*wire.Event) {
	t.Helper()
	type eventKey struct {
		revision uint64
		path     string
	}
	var expected, actual []eventKey
	for _, event := range history {
		isSelected := event.Path == request.Path || request.Recursive && strings.HasPrefix(event.Path, wire.GetChildPrefix(request.Path))
		if isSelected && event.IsLockEvent() == request.Locks && event.Revision > request.AfterRevision {
			expected = append(expected, eventKey{event.Revision, event.Path})
		}
	}
	cursor := request.AfterRevision
	for _, response := range c.responses {
		batch := response.GetWatch()
		require.GreaterOrEqual(t, batch.GetCursor(), cursor, "%v", response.Error)
		require.Less(t, response.SizeVT(), wire.MaxClientFrameBytes)
		for _, event := range batch.Events {
			require.True(t, cursor < event.Revision && event.Revision <= batch.Cursor)
			actual = append(actual, eventKey{event.Revision, event.Path})
		}
		cursor = batch.Cursor
	}
	require.Equal(t, expected, actual)
	require.Equal(t, c.harness.confirmedRevision, cursor, "progress notifications reach the last revision")
}

// Random schedules of writes, snapshots, new watches and slow clients must deliver exactly the matching events.
func TestEveryWatchSeesItsEventsInOrder(t *testing.T) {
	paths := []string{"/", "/a", "/ab", "/a/b", "/a/b/c", "/rare"}
	for seed := range uint64(10) {
		h, random := newHarness(t, Limits{MaxBufferedBytes: 16 << 10}), rand.New(rand.NewPCG(seed, 0))
		firstRevision := h.confirmedRevision
		var requests []*wire.Watch
		for range 4000 {
			switch step := random.IntN(1000); {
			case step < 10:
				requests = append(requests, &wire.Watch{
					Path: paths[random.IntN(len(paths))], Recursive: random.IntN(2) == 0, Locks: random.IntN(4) == 0,
					AfterRevision: firstRevision + random.Uint64N(h.confirmedRevision-firstRevision+1),
				})
				h.connect().send(newWatch(requests[len(requests)-1]))
			case step < 11:
				h.Publish(h.applyRequest(newPut(0, "/rare")), true)
			case step < 30 && len(h.clients) > 0:
				h.clients[random.IntN(len(h.clients))].isStalled = random.IntN(3) == 0
			case step < 200:
				h.runRound()
			case step < 250:
				h.addSharedHolder(paths[1+random.IntN(4)], 0)
			default:
				h.mutate(newPut(0, paths[1+random.IntN(3):][:2]...))
			}
		}
		for _, c := range h.clients {
			c.isStalled = false
		}
		h.runFor(6 * time.Second)
		records, _, err := h.machine.ReadEvents(firstRevision, 1<<20)
		require.NoError(t, err)
		for index, c := range h.clients {
			requireEvents(t, c, requests[index], records.NewMessages())
		}
	}
}

func TestStalledWatchesAreBoundedAndLearnOfCompaction(t *testing.T) {
	const watchCount = 500
	h := newHarness(t, Limits{})
	stalled := h.connect()
	for range watchCount {
		stalled.call(newWatch(&wire.Watch{Path: "/", Recursive: true}))
	}
	stalled.isStalled = true
	healthy, request := h.connect(), &wire.Watch{Path: "/", Recursive: true, AfterRevision: h.confirmedRevision}
	healthy.call(newWatch(request))
	var history []*wire.Event
	var paths []string
	for index := range wire.MaxTransactionOperations {
		paths = append(paths, fmt.Sprintf("/%01000d", index))
	}
	for lastSentRevision := h.confirmedRevision + 1; h.machine.GetCompactedRevision() <= lastSentRevision; h.runUntilIdle() {
		output := h.applyRequest(newPut(0, paths...))
		h.Publish(output, false)
		history = append(history, output.Events.NewMessages()...)
	}
	requireEvents(t, healthy, request, history)
	require.Less(t, stalled.pendingBytes, 16<<20)
	stalled.isStalled = false
	h.runUntilIdle()
	require.Equal(t, watchCount, stalled.countResponses(wire.Code_HISTORY_COMPACTED))
	lastResponse := stalled.responses[len(stalled.responses)-1]
	require.Equal(t, h.machine.GetCompactedRevision(), lastResponse.GetError().GetOldestRevision())
}

func TestLargeBatchIsSplitBetweenRevisions(t *testing.T) {
	const eventsPerRevision = 7
	var events []*wire.Event
	for index := range uint64(5000) {
		events = append(events, &wire.Event{Path: strings.Repeat("x", wire.MaxPathBytes), Revision: 1 + index/eventsPerRevision})
	}
	count, _ := measureBatch(events)
	require.Positive(t, count)
	require.Zero(t, count%eventsPerRevision)
	require.Less(t, (&wire.WatchBatch{Events: events[:count]}).SizeVT(), wire.MaxClientFrameBytes)
}

func TestResumingWatchesShareReadsOfTheConfirmedHistory(t *testing.T) {
	const loadCount, watchCount = 2, 128
	h := newHarness(t, Limits{})
	firstRevision := h.confirmedRevision
	for index := range loadCount*eventsPerLoad - watchCount {
		h.Publish(h.applyRequest(newPut(0, fmt.Sprint("/", index%watchCount))), true)
	}
	records, _, err := h.machine.ReadEvents(firstRevision, 1<<20)
	require.NoError(t, err)
	history := records.NewMessages()
	for index := range watchCount {
		h.connect().send(newWatch(&wire.Watch{Path: fmt.Sprint("/", index), AfterRevision: firstRevision}))
	}
	for len(h.clients[0].responses) == 0 {
		h.runRound()
	}
	h.applyRequest(newPut(0, "/0"))
	h.runFor(time.Second)
	require.Equal(t, loadCount, h.taskCount)
	for index, c := range h.clients {
		requireEvents(t, c, &wire.Watch{Path: fmt.Sprint("/", index), AfterRevision: firstRevision}, history)
	}
}

func TestGrantOvertakesAFanOutThatProceedsInSlices(t *testing.T) {
	h := newHarness(t, Limits{})
	watcher, waiter := h.connect(), h.connect()
	for range 4 * maxStepsPerRound {
		watcher.send(newWatch(&wire.Watch{Path: "/file"}))
	}
	h.addSharedHolder("/lock", 0)
	h.addSharedHolder("/other", 0)
	holder, sessionID := waiter.call(newGetLock("/lock")).GetLock().Holders[0], waiter.call(newGetLock("/other")).GetLock().Holders[0].SessionId
	h.mutate(&wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{Path: "/lock", SessionId: sessionID, Wait: true}}})
	require.Nil(t, waiter.call(&wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: "/lock", SessionId: sessionID}}}))

	watcher.responses, waiter.responses = nil, nil
	h.mutate(newPut(0, "/file"))
	h.runRound()
	h.mutate(&wire.Request{Operation: &wire.Request_Release{Release: &wire.Release{Path: "/lock", SessionId: holder.SessionId, Sequencer: holder.Sequencer}}})
	require.Len(t, watcher.responses, maxStepsPerRound)
	require.Greater(t, waiter.responses[0].GetAcquire().GetSequencer(), holder.Sequencer)
}

func (c *testClient) getLastBatch() *wire.WatchBatch {
	return c.responses[len(c.responses)-1].GetWatch()
}

func TestMirrorsShareBoundedReadsAndAllReachTheLastRevision(t *testing.T) {
	h := newHarness(t, Limits{})
	for range maxStepsPerRound + 1 {
		h.connect().send(newWatch(&wire.Watch{Path: "/a", Recursive: true, TreeUpdates: true}))
	}
	h.runUntilIdle()
	h.taskCount = 0
	h.mutate(newPut(1, "/a/first", "/ab"))
	for len(h.clients[0].responses) == 1 {
		h.runRound()
	}
	require.Len(t, h.clients[maxStepsPerRound].responses, 1)
	expectedRevision := h.mutate(newPut(1, "/a/second")).Revision
	h.runUntilIdle()
	require.LessOrEqual(t, h.taskCount, 4)
	for _, c := range h.clients {
		revision, paths := c.responses[0].Revision, map[string]bool{}
		for _, response := range c.responses[1:] {
			require.LessOrEqual(t, response.GetWatch().UpdateAfterRevision, revision)
			revision = response.GetWatch().Update.Cursor.Revision
			for _, file := range response.GetWatch().Update.Files {
				paths[file.Path] = true
			}
		}
		require.Equal(t, expectedRevision, revision)
		require.Equal(t, map[string]bool{"/a/first": true, "/a/second": true}, paths)
	}
}

func TestMirrorReceivesFilesOnlyWithinTheMemory(t *testing.T) {
	h := newHarness(t, Limits{MaxBufferedBytes: 1 << 20})
	mirror := h.connect()
	mirror.call(newWatch(&wire.Watch{Path: "/a", Recursive: true, TreeUpdates: true}))
	mirror.isStalled = true
	for range 100 {
		h.mutate(newPut(32<<10, "/a/file"))
		h.runUntilIdle()
	}
	require.Less(t, mirror.pendingBytes, 1<<18)
	mirror.isStalled = false
	h.runUntilIdle()
	require.Equal(t, h.confirmedRevision, mirror.getLastBatch().GetUpdate().GetCursor().GetRevision())

	for range 100 {
		mirror = h.connect()
		mirror.call(newWatch(&wire.Watch{Path: "/a", Recursive: true, TreeUpdates: true}))
	}
	h.mutate(newPut(32<<10, "/a/file"))
	h.runUntilIdle()
	require.Nil(t, mirror.getLastBatch().Update)
	require.Equal(t, h.confirmedRevision, mirror.getLastBatch().Cursor)
}

func TestMirrorIsNotifiedWhileEveryUpdateIsTooLarge(t *testing.T) {
	h := newHarness(t, Limits{})
	mirror := h.connect()
	mirror.call(newWatch(&wire.Watch{Path: "/a", Recursive: true, TreeUpdates: true}))
	for range 10 {
		for index := range 12 {
			h.mutate(newPut(wire.MaxFileSizeBytes, fmt.Sprint("/a/", index)))
		}
		h.runRound()
	}
	require.Greater(t, len(mirror.responses), 1)
	require.Nil(t, mirror.getLastBatch().Update)
}
