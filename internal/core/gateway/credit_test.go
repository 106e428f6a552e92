package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func TestWindowsShrinkWithTheBacklogAndClientsWithinThemAreAdmitted(t *testing.T) {
	const limitBytes = 16 << 20
	h := newHarness(t, Limits{MaxBytesInFlight: limitBytes})
	h.isHolding = true
	initial, heldBytes := h.GetHello().Credit, make([]int, 100)
	for range heldBytes {
		h.connect()
	}
	for range 1000 {
		for index, c := range h.clients {
			request := newPut(0, "/file")
			if lane, costBytes := request.ComputeCost(); c.credit.Allows(lane, heldBytes[index], costBytes) {
				heldBytes[index] += costBytes
				c.send(request)
			}
		}
		h.runFor(time.Millisecond)
	}
	require.Less(t, h.GetLoad().BytesInFlight, limitBytes)
	for _, c := range h.clients {
		require.Empty(t, c.responses)
		require.Less(t, c.credit.WindowBytes, initial.WindowBytes)
		require.Equal(t, initial.ReservedWindowBytes, c.credit.ReservedWindowBytes)
	}

	h.isHolding = false
	h.runFor(time.Second)
	require.Equal(t, initial.WindowBytes, h.clients[0].call(newPut(0, "/file")).Credit.WindowBytes)
}

func TestHTTPRequestsOfOneAccountShareTheirCreditExceptRenewals(t *testing.T) {
	h := newHarness(t, Limits{MaxBytesInFlight: 4 << 20})
	h.isHolding = true
	for range 400 {
		h.newClient("flooder").send(newPut(0, "/file"))
	}
	require.Equal(t, wire.Code_OVERLOADED, h.newClient("flooder").call(newPut(0, "/file")).GetError().GetCode())
	require.True(t, h.routed[len(h.routed)-1].IsBulk)
	require.Nil(t, h.newClient("other").call(newPut(0, "/file")))
	require.False(t, h.routed[len(h.routed)-1].IsBulk)
	require.Nil(t, h.newClient("flooder").call(&wire.Request{Operation: &wire.Request_RenewSessions{RenewSessions: &wire.RenewSessions{SessionIds: []uint64{1}}}}))
}

func TestSendIntervalFollowsOnlyAFullLink(t *testing.T) {
	h := newHarness(t, Limits{})
	c := h.connect()
	getIntervalAfter := func(duration time.Duration, probesPerPeriod, lateCount int) time.Duration {
		for range duration / ProbePeriod {
			for index := range probesPerPeriod {
				h.ReportProbe(index < lateCount)
			}
			h.runFor(ProbePeriod)
		}
		c.call(&wire.Request{Operation: &wire.Request_Ping{Ping: &wire.Ping{}}})
		return time.Duration(c.credit.SendIntervalMs) * time.Millisecond
	}
	h.SetStatus(&wire.GatewayStatus{})
	require.Zero(t, getIntervalAfter(time.Minute, ProbesPerPeriod, 3), "an outage and three dead clients")
	require.Zero(t, getIntervalAfter(time.Minute, 3, 3), "only three dead clients")
	require.Zero(t, getIntervalAfter(time.Minute, ProbesPerPeriod, ProbesPerPeriod/2), "half of the clients lose packets")
	mostLate := getIntervalAfter(time.Second, ProbesPerPeriod, ProbesPerPeriod*3/4)
	require.InDelta(t, 750*time.Millisecond, mostLate, float64(sendIntervalStep), "three quarters of the probes are late")
	allLate := getIntervalAfter(time.Second, ProbesPerPeriod, ProbesPerPeriod)
	require.InDelta(t, time.Second, allLate-mostLate, float64(sendIntervalStep), "all are late")
	require.Equal(t, maxSendInterval, getIntervalAfter(time.Second, ProbesPerPeriod, ProbesPerPeriod))
	require.InEpsilon(t, maxSendInterval, getIntervalAfter(time.Minute, 1, 1), 0.05, "a link that lets few requests complete")
	require.Greater(t, getIntervalAfter(5*time.Second, 0, 0), maxSendInterval/2, "an election, during which no reply is probed")
	require.Zero(t, getIntervalAfter(15*time.Second, 0, 0), "the clients have left")

	getIntervalAfter(2*time.Second, ProbesPerPeriod, ProbesPerPeriod)
	require.Greater(t, getIntervalAfter(5*time.Second, ProbesPerPeriod, 0), maxSendInterval/2, "the pacing keeps the queue short")
	require.Zero(t, getIntervalAfter(15*time.Second, ProbesPerPeriod, 0), "the overload has ended")

	getIntervalAfter(2*ProbePeriod, ProbesPerPeriod, ProbesPerPeriod)
	require.Zero(t, getIntervalAfter(1500*time.Millisecond, ProbesPerPeriod, 0), "one burst")

	getIntervalAfter(5*ProbePeriod, ProbesPerPeriod, ProbesPerPeriod)
	require.Zero(t, getIntervalAfter(5*time.Second, ProbesPerPeriod, 0), "half a second of overload")

	getIntervalAfter(time.Second, ProbesPerPeriod, ProbesPerPeriod)
	for range 30 {
		getIntervalAfter(4*ProbePeriod, ProbesPerPeriod, 0)
		getIntervalAfter(ProbePeriod, ProbesPerPeriod, ProbesPerPeriod)
	}
	require.Zero(t, getIntervalAfter(ProbePeriod, ProbesPerPeriod, 0), "short stalls do not prolong an interval")
}

func TestBatchOfRequestsIsAnsweredInOneWrite(t *testing.T) {
	const now, interval = time.Minute, 200 * time.Millisecond
	var batch ReplyBatch
	addRequest := func() Origin {
		call := NewCall(&Client{}, &wire.Request{Tag: 1, Operation: &wire.Request_GetFile{GetFile: &wire.GetFile{Path: "/file"}}})
		batch.AddRequest(call)
		return call.Origin
	}
	addReply := func(origin Origin, response *wire.Response) time.Duration {
		batch.AddReply(Reply{Origin: origin, Response: response}, now)
		return max(batch.GetWriteTime(1)-now, 0)
	}
	first, second := addRequest(), addRequest()
	require.Zero(t, addReply(Origin{}, &wire.Response{Credit: &wire.Credit{SendIntervalMs: 200}}), "the client does not know the interval")
	batch.RecordWrite()
	require.Equal(t, interval, addReply(first, &wire.Response{}))
	require.Zero(t, batch.GetWriteTime(SmallMessageBytes))
	require.Zero(t, addReply(second, &wire.Response{}))
	batch.RecordWrite()
	require.Zero(t, addReply(Origin{}, &wire.Response{}), "an event or a grant, which no other reply would join")
	batch.RecordWrite()
	addRequest()
	require.Equal(t, interval, addReply(Origin{}, &wire.Response{}))
	addRequest()
	require.Zero(t, batch.GetWriteTime(1), "the held reply can replace an acknowledgement")
	batch.RecordWrite()
	grant := &wire.Response{Result: &wire.Response_Acquire{Acquire: &wire.AcquireResult{Sequencer: 1}}}
	require.Equal(t, interval, addReply(addRequest(), grant), "the reply to an Acquire")
	require.Zero(t, addReply(Origin{}, grant), "the end of a lock wait")
}

func TestBatchBoundaryHoldsRepliesWithoutASendInterval(t *testing.T) {
	const now = time.Minute
	var batch ReplyBatch
	addRequest := func(request *wire.Request) { batch.AddRequest(NewCall(&Client{}, request)) }
	addBatch := func(requests ...*wire.Request) {
		addRequest(&wire.Request{Operation: &wire.Request_BatchBoundary{BatchBoundary: &wire.BatchBoundary{MaxHoldMs: 100}}})
		for _, request := range requests {
			addRequest(request)
		}
		addRequest(&wire.Request{Operation: &wire.Request_BatchBoundary{BatchBoundary: &wire.BatchBoundary{}}})
	}
	addReply := func(isAwaited bool) time.Duration {
		defer batch.RecordWrite()
		batch.AddReply(Reply{Origin: Origin{isAwaited: isAwaited}, Response: &wire.Response{}}, now)
		return max(batch.GetWriteTime(1)-now, 0)
	}
	addBatch(newGet("/a"), newGet("/b"))
	require.Equal(t, 100*time.Millisecond, addReply(true))
	require.Zero(t, addReply(true))
	require.Zero(t, addReply(false), "the batch is answered")

	addBatch(newWatch(&wire.Watch{Path: "/"}))
	require.Zero(t, addReply(false), "an open read is not awaited")

	addBatch(newGet("/a"), newGet("/b"))
	addRequest(newGet("/c"))
	require.Zero(t, addReply(true), "a request has arrived outside a batch")
}

func TestStatusReachesEveryConnectionWhileOthersClose(t *testing.T) {
	const clientCount, closedCount, pushDuration = 2000, 100, time.Second
	for name, test := range map[string]struct {
		status   *wire.GatewayStatus
		slowdown time.Duration
	}{
		"urgent change": {&wire.GatewayStatus{Serving: true, Relaying: true}, 1},
		"role change":   {&wire.GatewayStatus{Serving: true, IsPrimary: true}, 3},
	} {
		h := newHarness(t, Limits{})
		for range clientCount {
			h.connect()
		}
		h.SetStatus(test.status)
		for index := 0; index < clientCount; index += clientCount / closedCount {
			h.Disconnect(&h.clients[index].Client)
			h.runFor(pushDuration / closedCount)
		}
		isComplete := func() bool {
			return !slices.ContainsFunc(h.clients, func(c *testClient) bool {
				return !c.isClosed && (c.sentStatus.Relaying != test.status.Relaying || c.sentStatus.IsPrimary != test.status.IsPrimary)
			})
		}
		if test.slowdown > 1 { // A faster push filled the new primary's link.
			knownissue.ExpectFailure(t, "relaxed-bounds", isComplete())
		}
		for range (test.slowdown - 1) * closedCount {
			h.runFor(pushDuration / closedCount)
		}
		require.True(t, isComplete(), name)
	}
}

func TestNewPrimaryTellsItsClientsGradually(t *testing.T) {
	const clientCount = 1000
	h := newHarness(t, Limits{})
	for range clientCount {
		h.connect()
	}
	h.SetStatus(&wire.GatewayStatus{Serving: true, IsPrimary: true})
	for _, expectedCount := range []int{750, 500, 250, 0} {
		for range 70 {
			h.runFor(statusPushDuration / 70)
		}
		require.InDelta(t, expectedCount, h.unpushedCount, 5)
	}
}

func TestWriteBacklogIsReportedOnlyWhileLateWritesComplete(t *testing.T) {
	h := newHarness(t, Limits{})
	c := h.connect()
	completeWriteAfter := func(latency time.Duration) (hasWriteBacklog bool) {
		h.isHolding = true
		c.send(newPut(0, "/file"))
		h.runFor(latency)
		require.False(t, h.GetHello().Credit.HasWriteBacklog, "no write has completed")
		h.isHolding = false
		h.runUntilIdle()
		h.runFor(ProbePeriod)
		return h.GetHello().Credit.HasWriteBacklog
	}
	require.False(t, completeWriteAfter(writeBacklogLatency/10))
	require.True(t, completeWriteAfter(time.Second))
	require.True(t, completeWriteAfter(writeBacklogDuration+ProbePeriod))
}

func TestWaitForAnElectionIsNoWriteBacklog(t *testing.T) {
	h := newHarness(t, Limits{})
	c := h.connect()
	completeWriteAfterElection := func(latency time.Duration) (hasWriteBacklog bool) {
		h.isHolding = true
		c.send(newPut(0, "/file"))
		h.runFor(2 * writeBacklogLatency)
		h.RecordNewPrimary()
		h.runFor(latency)
		h.isHolding = false
		h.runUntilIdle()
		h.runFor(ProbePeriod)
		return h.GetHello().Credit.HasWriteBacklog
	}
	require.False(t, completeWriteAfterElection(writeBacklogLatency/10))
	require.True(t, completeWriteAfterElection(2*writeBacklogLatency))
}

func TestEndOfAWriteBacklogIsPushedIfNoWriteCompletes(t *testing.T) {
	h := newHarness(t, Limits{})
	c := h.connect()
	h.isHolding = true
	c.send(newPut(0, "/file"))
	h.runFor(2 * writeBacklogLatency)
	h.isHolding = false
	h.runUntilIdle()
	h.runFor(ProbePeriod)
	c.call(&wire.Request{Operation: &wire.Request_Ping{Ping: &wire.Ping{}}})
	require.True(t, c.credit.HasWriteBacklog)

	h.isHolding = true
	c.send(newPut(0, "/file"))
	h.runFor(writeBacklogDuration)
	h.runFor(ProbePeriod)
	require.False(t, c.credit.HasWriteBacklog)
}
