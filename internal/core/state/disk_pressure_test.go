package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/rookline/lockcell/internal/core/state/codec"
	"github.com/rookline/lockcell/internal/core/state/sessions"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
	"github.com/rookline/lockcell/internal/storage/kv"
	"github.com/rookline/lockcell/internal/testing/knownissue"
)

const refuseGrowth = logwire.DiskPressure_DISK_PRESSURE_REFUSE_GROWTH

func (h *harness) countStoredBytes() (totalBytes int) {
	require.NoError(h.t, kv.ScanRange(h.store, nil, nil, func(key, value []byte) (bool, error) {
		totalBytes += len(key) + len(value)
		return true, nil
	}))
	return totalBytes
}

func TestNoRequestGrowsTheStateWithoutBoundOnExhaustedDisks(t *testing.T) {
	t.Parallel()
	const requestCount, sessionID = 4000, 1
	getPath := func(number uint64) string { return fmt.Sprintf("/%0200d", number) }
	operations := map[string]func(number uint64) proto.Message{
		"put":     func(number uint64) proto.Message { return newPutRequest(getPath(number), nil).GetTransaction() },
		"delete":  func(number uint64) proto.Message { return newDeleteRequest(getPath(number)).GetTransaction() },
		"session": func(uint64) proto.Message { return &wire.CreateSession{} },
		"close":   func(uint64) proto.Message { return &wire.CloseSession{SessionId: 1 << 40} },
		"cancel":  func(uint64) proto.Message { return &wire.CancelAcquire{Path: "/lock", SessionId: sessionID} },
		"early cancellation of a key": func(number uint64) proto.Message {
			return &wire.CancelAcquire{
				Path: "/lock", SessionId: sessionID, AcquireId: &wire.RequestId{Key: getPath(number)},
			}
		},
		"early cancellation of a number": func(number uint64) proto.Message {
			return &wire.CancelAcquire{
				Path: "/lock", SessionId: sessionID,
				AcquireId: &wire.RequestId{SessionId: sessionID, Number: 1<<20 + number},
			}
		},
		"withdrawal": func(uint64) proto.Message {
			return &wire.CancelAcquire{Path: "/lock", SessionId: sessionID, WaiterId: &wire.RequestId{Key: "acquire"}}
		},
		"rule": func(number uint64) proto.Message {
			return &wire.SetAcl{Rule: &wire.AclRule{
				Path: getPath(number), Principal: "*", Permissions: wire.PermissionRead,
			}}
		},
		"join": func(number uint64) proto.Message {
			return &wire.JoinGroup{Path: "/g0", SessionId: sessionID, Weight: uint32(1 + number%2)}
		},
		"uncordon": func(uint64) proto.Message {
			return newGroupRequest(wire.ChangeGroup_UNCORDON, 0,
				"w").GetChangeGroup()
		},
	}
	forms := map[string]func(number uint64) *wire.RequestId{
		"key": func(number uint64) *wire.RequestId { return &wire.RequestId{Key: fmt.Sprintf("%100d", number)} },
		"gateway": func(number uint64) *wire.RequestId {
			return &wire.RequestId{GatewayNonce: testGatewayNonce, Number: number, ExpiresAtNs: int64(time.Minute)}
		},
		"number": func(number uint64) *wire.RequestId {
			return &wire.RequestId{SessionId: sessionID, Number: number, LowestOutstanding: 1}
		},
		"acknowledged number": func(number uint64) *wire.RequestId {
			return &wire.RequestId{SessionId: sessionID, Number: number, LowestOutstanding: number}
		},
	}
	for operationName, createOperation := range operations {
		for formName, createID := range forms {
			t.Run(operationName+"/"+formName, func(t *testing.T) {
				h := newHarness(t, 0)
				require.EqualValues(t, sessionID, h.openSession("flood"))
				holderID, sequencer := h.acquireInNewSession("/held")
				h.requireSuccess(newGroupRequest(wire.ChangeGroup_CREATE, 0, ""), newPutRequest("/small", nil))
				var number uint64
				measureGrowth := func() int {
					var requests []*wire.Request
					for range requestCount {
						number++
						request := newRequest(createOperation(number))
						request.Id = createID(number)
						requests = append(requests, request)
					}
					entry, initialBytes := newLogEntry(nil, requests...), h.countStoredBytes()
					entry.DiskPressure = refuseGrowth
					h.applyLogEntry(entry)
					return h.countStoredBytes() - initialBytes
				}
				require.Less(t, measureGrowth(), 512<<10)
				require.Less(t, measureGrowth(), 100)
				for index, request := range []*wire.Request{
					newDeleteRequest("/small"),
					newRequest(&wire.Release{Path: "/held", SessionId: holderID, Sequencer: sequencer}),
					newRequest(&wire.CloseSession{SessionId: holderID}),
				} {
					require.Nil(t, h.submitUnderPressure(refuseGrowth, nil, setRequestKey(request, index)).Error)
				}
				h.reopen()
				require.Nil(t, h.submitUnderPressure(refuseGrowth, nil, newRequest(&wire.CreateSession{})).Error)
				h.getDigest()
			})
		}
	}
}

func TestRemovalsThatFreeSpaceNeedNoAllowance(t *testing.T) {
	t.Parallel()
	const fileCount = 2500
	h := newHarness(t, 0)
	sessionID := h.openSession("user")
	for number := range fileCount {
		h.requireSuccess(newPutRequest(fmt.Sprint("/small/", number), nil),
			newPutRequest(fmt.Sprint("/large/", number), make([]byte, 1000)))
	}
	deleteFile := func(id *wire.RequestId, path ...any) wire.Code {
		request := newDeleteRequest(fmt.Sprint(path...))
		request.Id = id
		return h.submitUnderPressure(refuseGrowth, nil, request).GetError().GetCode()
	}
	var refusedNumbers []uint64
	for number := range uint64(fileCount) {
		if deleteFile(&wire.RequestId{Key: fmt.Sprint(strings.Repeat("s", 200), number)}, "/small/",
			number) == wire.Code_OVERLOADED {
			refusedNumbers = append(refusedNumbers, number)
		}
		require.Zero(t, deleteFile(&wire.RequestId{Key: fmt.Sprint(strings.Repeat("l", 200), number)}, "/large/",
			number))
	}
	require.NotEmpty(t, refusedNumbers)
	for _, number := range refusedNumbers {
		ids := []*wire.RequestId{
			{SessionId: sessionID, Number: number, LowestOutstanding: 1},
			{GatewayNonce: testGatewayNonce, Number: number, ExpiresAtNs: int64(time.Minute)},
		}
		require.Zero(t, deleteFile(ids[number%2], "/small/", number))
	}
	require.Zero(t, h.Usage().FileCount)
	h.expireResultsAfter(25 * time.Hour)
	require.Zero(t, h.countKeys(codec.KindResultAccount))
}

func TestRemovalsWithoutAnEffectHaveNoLimitAndUseNoneOfTheRefusals(t *testing.T) {
	h := newHarness(t, 0)
	sessionID := h.openSession("user")
	submitKeyed := func(request *wire.Request, key ...any) wire.Code {
		return h.submitUnderPressure(logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, nil,
			setRequestKey(request, fmt.Sprint(key...))).GetError().GetCode()
	}
	for number := range 2500 {
		require.Equal(t, wire.Code_NOT_FOUND, submitKeyed(newDeleteRequest("/absent"), "delete", number))
		require.Zero(t, submitKeyed(newRequest(&wire.CancelAcquire{Path: "/lock", SessionId: sessionID}), "cancel",
			number))
	}
	require.Equal(t, wire.Code_QUOTA_EXCEEDED, submitKeyed(newPutRequest("/file", nil), "put"))
}

func TestFullCellWithoutFilesFreesItsKeyedResults(t *testing.T) {
	h := newHarness(t, 0)
	h.requireSuccess(setRequestKey(newPutRequest("/file", nil), "put"))
	require.Nil(t, h.submitUnderPressure(refuseGrowth, nil, newDeleteRequest("/file")).Error)
	knownissue.ExpectFailure(t, "storage-3", h.countKeys(codec.KindCallerResult) == 0)
}

func TestUpgradeOnExhaustedDisksLeavesTheAllowanceOfSessions(t *testing.T) {
	h := newHarnessWithFormat(t, wire.StateFormat4)
	for range sessions.MaxExtraSessionCount {
		h.openSession("user")
	}
	h.applyLogEntry(&logwire.Entry{StateFormat: wire.StateFormat5, DiskPressure: refuseGrowth})
	for range sessions.MaxExtraSessionCount {
		require.Nil(t, h.submitUnderPressure(refuseGrowth, nil, newRequest(&wire.CreateSession{})).Error)
	}
	requireQuotaError(t, h.submitUnderPressure(refuseGrowth, nil, newRequest(&wire.CreateSession{})).Error,
		"disk space")
}

func TestAdministrationWorksOnFullDisks(t *testing.T) {
	for _, pressure := range []logwire.DiskPressure{logwire.DiskPressure_DISK_PRESSURE_REFUSE_ACQUIRES, refuseGrowth} {
		h := newHarness(t, 0)
		h.requireSuccess(newGroupRequest(wire.ChangeGroup_CREATE, 0, ""))
		for _, request := range []*wire.Request{
			newGroupRequest(wire.ChangeGroup_CORDON, 0, "w"), newGroupRequest(wire.ChangeGroup_UNCORDON, 0, "w"),
			newGroupRequest(wire.ChangeGroup_PIN, 0, "w"), newGroupRequest(wire.ChangeGroup_UNPIN, 0, ""),
			newGroupRequest(wire.ChangeGroup_DISABLE, 0, ""), newGroupRequest(wire.ChangeGroup_ENABLE, 0, ""),
			newRequest(&wire.ChangeGroup{
				Action: wire.ChangeGroup_SET_COSTS, Path: "/g0", Costs: []*wire.ShardCost{{Cost: 5}},
			}),
			newRequest(&wire.SetAcl{Rule: &wire.AclRule{Path: "/a", Principal: "*", Permissions: wire.PermissionRead}}),
			newRequest(&wire.SetQuota{Principal: "flood", MaxSessions: new(uint64(1))}),
		} {
			require.Nil(t, h.submitUnderPressure(pressure, nil, request).Error, "%v: %v", pressure, request)
		}
	}
}

func TestAllowanceOfSettingsReturnsOnlyWithDiskSpace(t *testing.T) {
	h := newHarness(t, 0)
	h.requireSuccess(newGroupRequest(wire.ChangeGroup_CREATE, 0, ""))
	addCordon := func() *wire.Error {
		return h.submitUnderPressure(refuseGrowth, nil, newGroupRequest(wire.ChangeGroup_CORDON, 0, "w")).Error
	}
	for number := range txn.MaxExtraSettingCount / 2 {
		require.Nil(t, addCordon())
		require.Nil(t, h.submitUnderPressure(refuseGrowth, nil,
			newRequest(&wire.SetQuota{Principal: fmt.Sprint(number), MaxSessions: new(uint64(1))})).Error)
	}
	h.reopen()
	requireQuotaError(t, addCordon(), "disk space")
	h.advanceClock(time.Second)
	require.Nil(t, addCordon())
}

func TestExhaustedDisksRefuseNoKeyedDelete(t *testing.T) {
	h := newHarness(t, 0)
	var err *wire.Error
	for number := 0; number < 2500 && err == nil; number++ {
		h.requireSuccess(newPutRequest("/file", nil))
		err = h.submitUnderPressure(refuseGrowth, nil,
			setRequestKey(newDeleteRequest("/file"), fmt.Sprintf("%0200d", number))).Error
	}
	knownissue.ExpectFailure(t, "storage-5", err == nil)
}

func TestExhaustedDisksRefuseNoSession(t *testing.T) {
	h := newHarness(t, 0)
	for range sessions.MaxExtraSessionCount + 1 {
		h.submitUnderPressure(refuseGrowth, nil, newRequest(&wire.CreateSession{}))
	}
	knownissue.ExpectFailure(t, "storage-5", h.tx.Header.SessionCount > sessions.MaxExtraSessionCount)
}
