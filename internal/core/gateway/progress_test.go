package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/eventrecord"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func (c *testClient) countWatchBatches() (batchCount int) {
	for _, response := range c.responses {
		if response.GetWatch() != nil {
			batchCount++
		}
	}
	return batchCount
}

func (h *harness) connectWatcher() *testClient {
	c := h.connect()
	c.call(newWatch(&wire.Watch{Path: "/idle"}))
	c.responses = nil
	return c
}

func TestProgressOfAnActiveClientAccompaniesItsReplies(t *testing.T) {
	const maxGap, requestInterval = 5 * time.Second, 500 * time.Millisecond
	h := newHarness(t, Limits{})
	active, idle := h.connectWatcher(), h.connectWatcher()
	h.runFor(maxGap)
	active.call(newGet("/file"))
	for range 4 {
		active.responses, idle.responses = nil, nil
		for range maxGap / requestInterval {
			batchCount := active.countWatchBatches()
			h.runFor(requestInterval)
			require.Equal(t, batchCount, active.countWatchBatches(), "no notification is sent by itself")
			active.call(newGet("/file"))
		}
		require.Positive(t, active.countWatchBatches())
		require.Equal(t, 1, idle.countWatchBatches())
	}
	active.responses = nil
	h.runFor(maxGap)
	require.Equal(t, 1, active.countWatchBatches(), "the client has become idle")
}

func TestProgressOfAMovedWatchAccompaniesTheNextReply(t *testing.T) {
	h := newHarness(t, Limits{})
	h.runFor(5 * time.Second)
	c := h.connect()
	c.call(newGet("/file"))
	c.call(newWatch(&wire.Watch{Path: "/idle"}))
	c.call(newGet("/file"))
	batchCount := c.countWatchBatches()
	h.runFor(4 * time.Second)
	require.Equal(t, batchCount, c.countWatchBatches(), "no notification is sent by itself")
}

func TestProgressFollowsTheEventsOnlyToStayWithinTheHistory(t *testing.T) {
	const retainedBytes = 32 << 20
	h := newHarness(t, Limits{})
	c := h.connectWatcher()
	publishEvents := func(eventCount int, path string) {
		for range eventCount {
			h.confirmedRevision++
			var builder eventrecord.Builder
			builder.Append(&eventrecord.Event{Revision: h.confirmedRevision, Directory: []byte(path + "/")}, true)
			h.publishEvents(eventrecord.List{builder.CopyRecord()})
			h.runUntilIdle()
		}
	}
	c.send(newWatch(&wire.Watch{Path: "/other"}))
	h.runUntilIdle()
	c.responses = nil
	publishEvents(150_000, "/short")
	require.LessOrEqual(t, c.countWatchBatches(), 2, "one for each watch")

	c.responses = nil
	longPath := "/" + strings.Repeat("a", 1000)
	publishEvents(retainedBytes/(recordOverheadBytes+len(longPath)), longPath)
	require.GreaterOrEqual(t, c.countWatchBatches(), 2)
}

func TestActiveClientGetsANewRoleWithItsNextReply(t *testing.T) {
	h := newHarness(t, Limits{})
	for range 1000 {
		h.connect()
	}
	h.SetStatus(&wire.GatewayStatus{Serving: true, IsPrimary: true})
	h.clients[0].call(newGet("/file"))
	require.True(t, h.clients[0].sentStatus.IsPrimary)
	require.False(t, h.clients[1].sentStatus.IsPrimary, "an idle client waits for the push")
}

func TestNotificationWaitsForAReplyUntilTheKernelWouldAcknowledge(t *testing.T) {
	const now = time.Minute
	var batch ReplyBatch
	notification := Reply{Response: &wire.Response{}, canWait: true}
	batch.AddReply(notification, now)
	require.Zero(t, batch.GetWriteTime(1), "no request is unanswered")
	batch.RecordWrite()

	first := NewCall(&Client{}, newGet("/first"))
	batch.AddRequest(first)
	batch.AddRequest(NewCall(&Client{}, newGet("/second")))
	batch.AddReply(notification, now)
	require.Equal(t, now+notificationHold, batch.GetWriteTime(1))
	batch.AddReply(Reply{Origin: first.Origin, Response: &wire.Response{}}, now)
	require.Equal(t, now, batch.GetWriteTime(1), "the notification delays no reply")
}
