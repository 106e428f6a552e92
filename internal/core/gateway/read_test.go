package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/router"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func TestReadWaitsForConfirmationUnlessItsFileIsConfirmed(t *testing.T) {
	h := newHarness(t, Limits{})
	confirmedRevision := h.mutate(newPut(1, "/changed", "/unchanged")).Revision
	unconfirmed, c := h.applyRequest(newPut(2, "/changed")), h.connect()
	require.Equal(t, confirmedRevision, c.call(newGet("/unchanged")).GetRevision())
	for _, request := range []*wire.Request{newGet("/changed"), newGet("/absent"), newGetLock("/lock")} {
		require.Nil(t, c.call(request))
	}
	h.Publish(unconfirmed, false)
	require.Len(t, c.responses, 4)
	require.Len(t, c.responses[1].GetFile().GetContent(), 2)

	h.applyRequest(newPut(3, "/changed"))
	require.Nil(t, c.call(newGet("/changed")))
	h.runFor(router.CallTimeout)
	require.Nil(t, c.call(newGet("/changed")))
	h.SetMachine(newHarness(t, Limits{}).machine)
	require.Equal(t, 2, c.countResponses(wire.Code_UNAVAILABLE))
}

func TestLargeReadsWaitForTheirClientAndDelayNoWrite(t *testing.T) {
	const readCount = 200
	h := newHarness(t, Limits{})
	h.mutate(newPut(wire.MaxFileSizeBytes, "/large"))
	c := h.connect()
	c.isStalled = true
	for range readCount {
		c.send(newGet("/large"))
	}
	require.NotNil(t, c.call(newPut(0, "/small")).GetTransaction())
	require.Less(t, c.pendingBytes, 16<<20)
	require.NotNil(t, h.connect().call(newGet("/large")).GetFile())

	c.isStalled = false
	h.runUntilIdle()
	require.Equal(t, readCount+1, c.countResponses(succeeded))
}

func TestStalledReadersStayWithinTheMemoryAndReleaseTheirCredit(t *testing.T) {
	const limitBytes = 32 << 20
	for name, newRequest := range map[string]func() *wire.Request{
		"file": func() *wire.Request { return newGet("/large") },
		"lock": func() *wire.Request { return newGetLock("/large") },
		"listing": func() *wire.Request {
			return &wire.Request{Operation: &wire.Request_ListLocks{ListLocks: &wire.ListLocks{Path: "/"}}}
		},
	} {
		for _, isHTTP := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/http=", isHTTP), func(t *testing.T) {
				h := newHarness(t, Limits{MaxBufferedBytes: limitBytes})
				h.mutate(newPut(wire.MaxFileSizeBytes, "/large"))
				for range 500 {
					h.addSharedHolder("/large", wire.MaxLockValueBytes)
				}
				stallReads := func(hostNumber, readCount int) {
					c := h.connect()
					for range readCount {
						if isHTTP {
							c = h.newClient(fmt.Sprint(hostNumber))
						}
						c.isStalled = true
						c.send(newRequest())
					}
				}
				stallReads(0, 300)
				require.NotNil(t, h.connect().call(newRequest()).GetResult(), "the first host leaves room for others")
				for hostNumber := range 200 {
					stallReads(hostNumber, 2)
				}
				require.NotNil(t, h.newClient("0").call(newGetLock("/small")).GetLock())
				require.Less(t, h.peakUnsentBytes, 3*limitBytes/2)
				h.runFor(readQueueTimeout)
				require.Zero(t, h.GetLoad().BytesInFlight)
			})
		}
	}
}

func TestListingsRunInFewTasksAndInTurn(t *testing.T) {
	const listingCount = 1000
	newListing := func() *wire.Request {
		return &wire.Request{Operation: &wire.Request_ListDirectory{ListDirectory: &wire.ListDirectory{Path: "/"}}}
	}
	h := newHarness(t, Limits{})
	flooder, other := h.connect(), h.connect()
	for range listingCount {
		flooder.send(newListing())
	}
	other.send(newListing())
	h.runRound()
	require.Len(t, h.tasks, maxLargeReadTasks)
	h.runRound()
	require.Len(t, other.responses, 1)
	h.runUntilIdle()
	require.Equal(t, listingCount, flooder.countResponses(succeeded))
}

func TestReadsOfALargeLockRunAsListings(t *testing.T) {
	const holderCount, readCount = 100, 200
	h := newHarness(t, Limits{})
	for range holderCount {
		h.addSharedHolder("/large", 0)
	}
	for range readCount {
		h.connect().send(newGetLock("/large"))
	}
	other := h.connect()
	other.send(newGetLock("/small"))
	h.runRound()
	h.runRound()
	require.Len(t, other.responses, 1)
	require.Empty(t, h.clients[0].responses)
	require.Len(t, h.tasks, maxLargeReadTasks)
	h.runUntilIdle()
	for _, c := range h.clients[:readCount] {
		require.Len(t, c.responses[0].GetLock().GetHolders(), holderCount)
	}
}

func TestLaggingReplicaDoesNotMissAChangeWithoutARevision(t *testing.T) {
	h := newHarness(t, Limits{})
	h.isHolding = true
	c := h.connect()
	c.call(newWatch(&wire.Watch{Path: "/"}))
	c.call(&wire.Request{Operation: &wire.Request_SaveBackup{SaveBackup: &wire.SaveBackup{}}})
	for ; len(h.routed) > 0; h.routed = h.routed[1:] {
		h.routed[0].Done(&wire.Response{Revision: h.confirmedRevision, Result: &wire.Response_Usage{Usage: &wire.Usage{ReadIndex: h.confirmedIndex + 1}}})
	}
	h.runFor(router.CallTimeout)
	require.Len(t, c.responses, 2)
	require.Equal(t, 2, c.countResponses(wire.Code_UNAVAILABLE))
}
