package frontend

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/gateway"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// queueWaiter makes one session hold a lock and another wait for it.
func (g *testGateway) queueWaiter() (holder, waiter uint64, wait *wire.Request) {
	holder, waiter = g.createSession(), g.createSession()
	for _, session := range []uint64{holder, waiter} {
		g.mutate(&wire.Request{Operation: &wire.Request_Acquire{Acquire: &wire.Acquire{Path: "/lock", SessionId: session, Wait: true}}})
	}
	return holder, waiter, &wire.Request{Operation: &wire.Request_WaitLock{WaitLock: &wire.WaitLock{Path: "/lock", SessionId: waiter}}}
}

// Each schedule orders the start of the wait, the response to its read and the end of a session.
func TestLockWaitSeesEveryOutcome(t *testing.T) {
	for name, steps := range map[string][]string{
		"before the read":          {"end", "start"},
		"during the read":          {"start", "end"},
		"after the read":           {"start", "respond", "end"},
		"snapshot during the read": {"start", "end in snapshot"},
		"snapshot after the read":  {"start", "respond", "end in snapshot"},
	} {
		t.Run("grant "+name, func(t *testing.T) { runLockWaitSchedule(t, steps, true) })
		t.Run("removal "+name, func(t *testing.T) { runLockWaitSchedule(t, steps, false) })
	}
}

func runLockWaitSchedule(t *testing.T, steps []string, endsHolder bool) {
	t.Helper()
	g := startGateway(t, Config{}, nil)
	holder, endedSession, wait := g.queueWaiter()
	if endsHolder {
		endedSession = holder
	}
	c := g.connect()
	g.holdResponses()
	for _, step := range append(steps, "respond") {
		switch step {
		case "start":
			c.send(wait)
			g.waitForHeld(1)
		case "respond":
			g.releaseResponses()
		case "end":
			g.mutate(newCloseSession(endedSession))
		case "end in snapshot":
			g.runOnLoop(func(core *gateway.Gateway) {
				core.Publish(new(g.applyRequest(newCloseSession(endedSession), nil)), true)
			})
		}
		g.runOnLoop(func(*gateway.Gateway) {})
	}
	response := c.receive()
	if !endsHolder {
		requireCode(t, wire.Code_SESSION_EXPIRED, response)
		return
	}
	require.NotZero(t, response.GetAcquire().GetSequencer())
	require.Equal(t, g.Read(wait, nil).GetAcquire().Sequencer, response.GetAcquire().Sequencer)
}

func TestCancelledCallsAreSilentAndFreeTheirQuota(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	holder, _, wait := g.queueWaiter()
	c := g.connect()
	c.send(newCancelCall(c.call(newWatch("/", 0)).Tag))
	c.send(newCancelCall(c.send(wait)))
	require.Empty(t, c.receiveUntilPing())

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireCode(t, wire.Code_UNAVAILABLE, g.service.Execute(ctx, wait, nil))

	g.mutate(newCloseSession(holder))
	g.mutate(newPut("/file", nil))
	waitUntil(t, "quotas are free", func() bool { return g.service.Statistics().Watches+g.service.Statistics().LockWaits == 0 })
	require.Empty(t, c.receiveUntilPing())
}

func TestCancellingOneWaitKeepsTheOthersOfItsClaim(t *testing.T) {
	const waitCount = 3
	for cancelledIndex := range waitCount {
		g := startGateway(t, Config{}, nil)
		holder, _, wait := g.queueWaiter()
		c := g.connect()
		var tags []uint64
		for range waitCount {
			tags = append(tags, c.send(wait))
		}
		c.send(newCancelCall(tags[cancelledIndex]))
		c.call(&wire.Request{Operation: &wire.Request_Ping{Ping: &wire.Ping{}}})
		g.mutate(newCloseSession(holder))

		first, second := c.receive(), c.receive()
		require.ElementsMatch(t, slices.Delete(tags, cancelledIndex, cancelledIndex+1), []uint64{first.Tag, second.Tag})
		require.NotZero(t, first.GetAcquire().GetSequencer())
		require.Equal(t, first.GetAcquire().Sequencer, second.GetAcquire().GetSequencer())
	}
}

func TestOutageEndsOpenReadsAndIsPushed(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	_, _, wait := g.queueWaiter()
	c := g.connect()
	c.send(wait)
	require.Empty(t, c.receiveUntilPing())
	watcher := g.connect()
	watcher.call(newWatch("/", 0))

	g.setStatus(&wire.GatewayStatus{Name: "lost"})
	require.Equal(t, "lost", c.receive().GetGatewayStatus().GetName())
	requireCode(t, wire.Code_UNAVAILABLE, c.receive())
	_, last := watcher.receiveEvents(1)
	requireCode(t, wire.Code_UNAVAILABLE, last)
	requireCode(t, wire.Code_UNAVAILABLE, c.call(wait))

	g.setStatus(&wire.GatewayStatus{Serving: true})
	require.True(t, c.receive().GetGatewayStatus().GetServing())
	require.Nil(t, c.call(newWatch("/", 0)).Error)
}

// receiveEvents returns the paths of the next count events, or fewer after an error.
func (c *testClient) receiveEvents(count int) (paths []string, last *wire.Response) {
	for len(paths) < count && last.GetError() == nil {
		last = c.receive()
		for _, event := range last.GetWatch().GetEvents() {
			paths = append(paths, event.Path)
		}
	}
	return paths, last
}

func TestWatchCursors(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	first := g.mutate(newPut("/a/1", nil)).Revision
	g.runOnLoop(func(core *gateway.Gateway) { core.Publish(new(g.applyRequest(newPut("/a/stored", nil), nil)), true) })
	g.mutate(newPut("/ab", nil))
	current := g.mutate(newPut("/a/recent", nil)).Revision

	c := g.connect()
	requireCode(t, wire.Code_HISTORY_COMPACTED, c.call(newWatch("/a", 1)))
	require.Contains(t, c.call(newWatch("/a", current+1)).GetError().GetMessage(), "ahead of the cell's revision")
	require.Equal(t, current, g.connect().call(newWatch("/a", 0)).GetWatch().GetCursor())
	require.Equal(t, first, c.call(newWatch("/a", first)).GetWatch().GetCursor())
	g.mutate(newPut("/a/live", nil))
	paths, _ := c.receiveEvents(3)
	require.Equal(t, []string{"/a/stored", "/a/recent", "/a/live"}, paths)
}

func TestStreamEndsWhenThePermissionIsRemoved(t *testing.T) {
	g := startGateway(t, Config{}, nil)
	g.mutate(newSetACL("/a", "alice", wire.PermissionRead))
	streamUntilError := func(path string, afterStart func()) (responseCount int) {
		var last *wire.Response
		require.NoError(t, g.service.Stream(t.Context(), newWatch(path, 0), &logwire.Caller{Principal: "alice"}, time.Hour, func(response *wire.Response) error {
			if responseCount++; responseCount == 1 {
				afterStart()
			}
			if last = response; len(response.GetWatch().GetEvents()) > 0 {
				return errors.New("received an event without permission")
			}
			return nil
		}))
		requireCode(t, wire.Code_PERMISSION_DENIED, last)
		return responseCount
	}
	require.Equal(t, 1, streamUntilError("/", func() {}))
	require.Greater(t, streamUntilError("/a", func() {
		g.mutate(newSetACL("/a", "alice", 0))
		g.mutate(newPut("/a/secret", nil))
	}), 1)
}

func (g *testGateway) startBackup(source io.Reader) *testClient {
	g.mutex.Lock()
	g.backup = source
	g.mutex.Unlock()
	c := g.connect()
	c.send(&wire.Request{Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}})
	return c
}

func (g *testGateway) runOnSocketLoops(run func(*socketLoop)) {
	for _, loop := range g.service.loops {
		done := make(chan struct{})
		loop.outputs.Put(output{run: func() { run(loop); close(done) }})
		<-done
	}
}

func TestBackupOutlastsTheIdleTimeout(t *testing.T) {
	g := startGateway(t, Config{IdleTimeout: 1000 * sweepInterval}, nil)
	reader, writer := io.Pipe()
	defer writer.Close()
	c := g.startBackup(reader)
	for range 3 {
		remainingBytes, err := writer.Write(make([]byte, 1<<20))
		require.NoError(t, err)
		for remainingBytes > 0 {
			remainingBytes -= len(c.receive().GetBackup().Data)
		}
		g.runOnSocketLoops(func(loop *socketLoop) {
			for range 600 {
				loop.nextSweepAt = 0
				loop.maybeSweep()
			}
		})
		require.Zero(t, g.service.Statistics().EvictedConnections)
	}
}

func TestBackupArrivesInChunks(t *testing.T) {
	expected := make([]byte, 24<<20+17)
	_, _ = rand.Read(expected)
	c := startGateway(t, Config{}, nil).startBackup(bytes.NewReader(expected))
	var actual []byte
	for isLast := false; !isLast; {
		response := c.receive()
		require.Nil(t, response.Error)
		actual, isLast = append(actual, response.GetBackup().Data...), response.GetBackup().Last
	}
	require.True(t, bytes.Equal(expected, actual))
}
