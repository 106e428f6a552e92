package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

func setRequestKey(request *wire.Request, key any) *wire.Request {
	request.Id = &wire.RequestId{Key: fmt.Sprintf("%200v", key)}
	return request
}

func (h *harness) submitUnderPressure(
	pressure logwire.DiskPressure, caller *logwire.Caller, request *wire.Request,
) *wire.Response {
	entry := newLogEntry(caller, request)
	entry.DiskPressure = pressure
	return h.applyLogEntry(entry)[0]
}

func (h *harness) expireResultsAfter(duration time.Duration) {
	h.advanceClock(duration)
	h.completeDueWork()
}

func TestKeyedRejectionLastsForTheWholeRetention(t *testing.T) {
	h := newHarness(t, 0)
	request := setRequestKey(newPutRequest("/file", nil), "key")
	require.Equal(t, wire.Code_QUOTA_EXCEEDED,
		h.submitUnderPressure(logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES, nil, request).GetError().GetCode())
	h.expireResultsAfter(24 * time.Hour)
	require.Equal(t, wire.Code_QUOTA_EXCEEDED, h.submitRequest(request).GetError().GetCode())
	h.expireResultsAfter(1)
	require.False(t, h.Position().NeedsClock)
	h.requireSuccess(request)
	h.getDigest()
}

func TestResultsAreBoundedOnFullDisks(t *testing.T) {
	const requestCount = 6000
	for name, test := range map[string]struct {
		pressure      logwire.DiskPressure
		createRequest func(number uint64) *wire.Request
	}{
		"keyed writes": {logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES, func(number uint64) *wire.Request {
			return setRequestKey(newPutRequest("/file", nil), number)
		}},
		"writes without a key": {logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, func(number uint64) *wire.Request {
			request := newPutRequest("/file", nil)
			request.Id = &wire.RequestId{
				GatewayNonce: testGatewayNonce, Number: number, ExpiresAtNs: int64(time.Minute),
			}
			return request
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 0)
			h.openSession("first")
			h.requireSuccess(newPutRequest("/file", nil))
			var last *wire.Response
			for number := range uint64(requestCount) {
				last = h.submitUnderPressure(test.pressure, nil, test.createRequest(number))
			}
			require.Equal(t, wire.Code_OVERLOADED, last.GetError().GetCode())
			require.Nil(t, last.Result)
			require.Less(t, h.countKeys(codec.KindResultQueue), 4000)
			require.NotEqual(t, wire.Code_OVERLOADED,
				h.submitUnderPressure(test.pressure, nil, test.createRequest(0)).GetError().GetCode())
			require.Nil(t, h.submitUnderPressure(test.pressure, nil,
				setRequestKey(newDeleteRequest("/file"), "delete")).Error)
			h.requireSuccess(test.createRequest(requestCount - 1))
			h.getDigest()
		})
	}
}

func TestFullDisksRefuseNoSessionCloseOrCancellation(t *testing.T) {
	h := newHarness(t, 0)
	requireSuccess := func(request *wire.Request) *wire.Response {
		response := h.submitUnderPressure(logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, nil, request)
		require.Nil(t, response.Error)
		return response
	}
	for number := range 4000 {
		sessionID := requireSuccess(setRequestKey(newRequest(&wire.CreateSession{}),
			fmt.Sprint("create ", number))).GetSession().Id
		requireSuccess(newRequest(&wire.CancelAcquire{
			Path: "/lock", SessionId: sessionID, AcquireId: &wire.RequestId{Key: fmt.Sprint(number)},
		}))
		requireSuccess(setRequestKey(newRequest(&wire.CloseSession{SessionId: sessionID}),
			fmt.Sprint("close ", number)))
	}
}

func TestDenialsOfOnePrincipalAreBoundedAndDisplaceNoOther(t *testing.T) {
	t.Parallel()
	h := newHarness(t, 0)
	var requests []*wire.Request
	for number := range 32_000 {
		requests = append(requests,
			setRequestKey(newPutRequest("/file", nil), fmt.Sprint(strings.Repeat("k", 240), number)))
	}
	responses, last := h.applyLogEntry(newLogEntry(&logwire.Caller{Principal: "first"}, requests...)), len(requests)-1
	require.Equal(t, wire.Code_PERMISSION_DENIED, responses[0].GetError().GetCode())
	require.Equal(t, wire.Code_OVERLOADED, responses[last].GetError().GetCode())
	knownissue.ExpectFailure(t, "comparer-1", h.countKeys(codec.KindResultQueue) >= len(requests))
	require.Equal(t, wire.Code_PERMISSION_DENIED,
		h.submitUnderPressure(0, &logwire.Caller{Principal: "second"}, requests[last]).GetError().GetCode())
	h.expireResultsAfter(25 * time.Hour)
	require.Equal(t, wire.Code_PERMISSION_DENIED,
		h.submitUnderPressure(0, &logwire.Caller{Principal: "first"}, requests[last]).GetError().GetCode())
}

func TestKeyedResultsOfOneTeamLeaveTheQuotaOfAnother(t *testing.T) {
	for name, callers := range map[string][2]*logwire.Caller{
		"without TLS": {}, "principals": {{Principal: "first"}, {Principal: "second"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 0)
			h.requireSuccess(
				newRequest(&wire.SetLimits{Limits: &wire.Limits{MaxStoredBytes: 100_000}}),
				newRequest(
					&wire.SetAcl{Rule: &wire.AclRule{Path: "/", Principal: "*", Permissions: wire.PermissionWrite}}),
				newRequest(&wire.SetQuota{Path: "/first", MaxStoredBytes: new(uint64(10_000))}),
				newRequest(&wire.SetQuota{Path: "/second", MaxStoredBytes: new(uint64(60_000))}))
			var last *wire.Response
			for number := range 2000 {
				last = h.submitUnderPressure(0, callers[0], setRequestKey(newPutRequest("/first/file", nil), number))
			}
			require.Equal(t, wire.Code_QUOTA_EXCEEDED, last.GetError().GetCode())
			for number := range 200 {
				h.submitUnderPressure(0, callers[0], setRequestKey(newDeleteRequest("/first/absent"), -1-number))
			}
			h.reopen()
			require.Nil(t, h.submitUnderPressure(0, callers[1],
				setRequestKey(newPutRequest("/second/file", make([]byte, 59_000)), "other")).Error)
			h.expireResultsAfter(25 * time.Hour)
			require.Nil(t, h.submitUnderPressure(0, callers[0],
				setRequestKey(newPutRequest("/first/file", nil), "later")).Error)
			h.getDigest()
		})
	}
}

func TestKeyedWriteShrinksAFileAboveTheStorageQuota(t *testing.T) {
	h := newHarness(t, 0)
	h.requireSuccess(newPutRequest("/file", make([]byte, 2000)),
		newRequest(&wire.SetLimits{Limits: &wire.Limits{MaxStoredBytes: 100}}))
	response := h.submitRequest(setRequestKey(newPutRequest("/file", make([]byte, 1999)), "less than its result"))
	require.Equal(t, wire.Code_QUOTA_EXCEEDED, response.GetError().GetCode())
	h.requireSuccess(setRequestKey(newPutRequest("/file", make([]byte, 1000)), "more than its result"))
}

func TestFullCellWithoutFilesFreesItsHistories(t *testing.T) {
	h := newHarness(t, 0)
	h.tx.Bounds.LockHistoryGenerationBytes, h.tx.Bounds.WatchSegmentBytes = 3000, 3000
	h.tx.Bounds.LockHistoryBucketCount, h.tx.Bounds.LockHistoryTurnBytes = 2, 100
	sessionID := h.openSession("worker")
	for number := range 100 {
		h.cycleLock(fmt.Sprint("/locks/", number), sessionID)
	}
	revision := h.Position().Revision
	h.applyLogEntry(&logwire.Entry{
		DiskPressure: logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, DropsHistories: true,
	})
	require.Zero(t, h.countKeys(codec.KindLockHistory)+h.countKeys(codec.KindLockJournal)+
		h.countKeys(codec.KindWatchHistory))
	h.reopen()
	h.cycleLock("/locks/99", sessionID)
	_, _, err := readEvents(h.Machine, revision-1, 10)
	require.ErrorIs(t, err, ErrCompacted)
	events, _, err := readEvents(h.Machine, revision, 10)
	require.NoError(t, err)
	require.Len(t, events, 2)
	require.Len(t, h.Read(newRequest(&wire.GetLockHistory{Path: "/locks/99"}), nil).GetLockHistory().GetEvents(), 2)
	h.getDigest()
}

func TestRefusalsOnFullDisksBlockNoWithdrawalOrDelete(t *testing.T) {
	t.Parallel()
	for _, pressure := range []logwire.DiskPressure{logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, refuseGrowth} {
		t.Run(pressure.String(), func(t *testing.T) {
			h := newHarness(t, 0)
			sessionID := h.submitUnderPressure(0, nil, newRequest(&wire.CreateSession{})).GetSession().Id
			h.requireSuccess(newRequest(&wire.Acquire{Path: "/lock", SessionId: sessionID}))
			submitKeyed := func(request *wire.Request, key ...any) *wire.Response {
				return h.submitUnderPressure(pressure, nil, setRequestKey(request, fmt.Sprint(key...)))
			}
			var last *wire.Response
			for number := range 4000 {
				last = submitKeyed(newPutRequest("/file", nil), "put", number)
			}
			require.Equal(t, wire.Code_OVERLOADED, last.GetError().GetCode())
			require.Equal(t, wire.Code_NOT_FOUND,
				submitKeyed(newDeleteRequest("/absent"), "delete").GetError().GetCode())
			for number := range 4000 {
				submitKeyed(newDeleteRequest("/absent"), "delete", number)
				submitKeyed(newRequest(&wire.CancelAcquire{Path: "/other", SessionId: sessionID}), "cancel", number)
			}
			if resultCount := h.countKeys(codec.KindResultQueue); pressure == refuseGrowth {
				require.Less(t, resultCount, 4000)
			} else { // No delete or cancellation may be refused yet, and each stores its result.
				knownissue.ExpectFailure(t, "storage-3", resultCount < 4000)
			}
			withdrawWaiter := func(path string) *wire.Response {
				return submitKeyed(newRequest(&wire.CancelAcquire{
					Path: path, SessionId: sessionID, WaiterId: &wire.RequestId{Key: "acquire"},
				}), path)
			}
			require.NotZero(t, withdrawWaiter("/lock").GetAcquire().GetSequencer())
			require.Equal(t, wire.Code_CANCELLED, withdrawWaiter("/other").GetError().GetCode())
		})
	}
}

func TestKeyedDeletesOfOneTeamLeaveTheQuotaOfAnother(t *testing.T) {
	h := newHarness(t, 0)
	h.requireSuccess(
		newRequest(&wire.SetLimits{Limits: &wire.Limits{MaxStoredBytes: 100_000}}),
		newRequest(&wire.SetQuota{Path: "/first", MaxStoredBytes: new(uint64(10_000))}),
		newRequest(&wire.SetQuota{Path: "/second", MaxStoredBytes: new(uint64(60_000))}))
	for number := range 2000 {
		h.requireSuccess(newPutRequest("/first/file", nil), setRequestKey(newDeleteRequest("/first/file"), number))
	}
	require.True(t, h.submitUnderPressure(0, nil, setRequestKey(newDeleteRequest("/first/file"), 1999)).Deduplicated)
	h.requireSuccess(newPutRequest("/second/file", make([]byte, 59_000)))
	h.getDigest()
}
