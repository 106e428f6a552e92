package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/groups"
	"github.com/rookline/lockcell/internal/core/state/txn"
	"github.com/rookline/lockcell/internal/protocol/logwire"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

// setShardCount creates or resizes a group as principal, and returns the error, or nil.
func (h *harness) setShardCount(principal, path string, shardCount uint32) *wire.Error {
	change := &wire.ChangeGroup{
		Path: path, Action: wire.ChangeGroup_CONFIGURE, Settings: &wire.GroupSettings{ShardCount: &shardCount},
	}
	if h.Read(newRequest(&wire.GetGroup{Path: path}), nil).Error.GetCode() == wire.Code_NOT_FOUND {
		change.Action = wire.ChangeGroup_CREATE
	}
	return h.applyLogEntry(newLogEntry(&logwire.Caller{Principal: principal, Operator: true},
		newRequest(change)))[0].Error
}

func (h *harness) readGroupEpoch(path string) uint64 {
	var view GroupView
	view.Path = path
	require.True(h.t, h.UpdateGroupView(&view, func(uint32, ShardView) {}))
	return view.Epoch
}

func requireQuotaError(t *testing.T, err *wire.Error, expectedText string) {
	t.Helper()
	require.Equal(t, wire.Code_QUOTA_EXCEEDED, err.GetCode())
	require.Contains(t, err.Message, expectedText)
}

func TestPrincipalQuotaLimitsTheShardsOfItsGroups(t *testing.T) {
	h := newHarness(t, 1)
	require.Nil(t, h.setShardCount("team", "/first", 60))
	require.Nil(t, h.setShardCount("other", "/large", 1000))
	h.requireSuccess(newRequest(&wire.SetQuota{Principal: "team", MaxLockClaims: new(uint64(100))}))
	h.reopen()
	requireQuotaError(t, h.setShardCount("team", "/second", 41), `principal "team"`)
	requireQuotaError(t, h.setShardCount("team", "/first", 101), `principal "team"`)
	requireQuotaError(t, h.setShardCount("team", "/large", 1001), `principal "team"`)
	require.Nil(t, h.setShardCount("team", "/large", 999))
	require.Nil(t, h.setShardCount("team", "/second", 40))
	h.requireSuccess(newRequest(&wire.ChangeGroup{Path: "/first", Action: wire.ChangeGroup_DELETE}))
	h.reopen()
	require.Nil(t, h.setShardCount("team", "/second", 100))
	require.NoError(t, h.VerifyRecords(ignoreRecord))
}

func TestSubtreeWithAQuotaLeavesHalfOfEachGroupLimit(t *testing.T) {
	h := newHarness(t, 1)
	h.requireSuccess(newRequest(&wire.SetQuota{Path: "/team", MaxStoredBytes: new(uint64(1 << 20))}))
	for index := range groups.MaxGroupCount / 2 {
		require.Nil(t, h.setShardCount("", fmt.Sprint("/team/", index), 1))
	}
	requireQuotaError(t, h.setShardCount("", "/team/excess", 1), `path "/team"`)
	requireQuotaError(t, h.setShardCount("", "/team/0", wire.MaxShardCount), `path "/team"`)
	require.Nil(t, h.setShardCount("", "/team/0", groups.MaxShardSettingsCount))
	for start := 0; start < groups.MaxShardSettingsCount/2; start += 1024 {
		change := &wire.ChangeGroup{Path: "/team/0", Action: wire.ChangeGroup_SET_COSTS}
		for offset := range 1024 {
			change.Costs = append(change.Costs, &wire.ShardCost{Index: uint32(start + offset), Cost: 2})
		}
		h.requireSuccess(newRequest(change))
	}
	requireQuotaError(t, h.submitRequest(
		newRequest(&wire.ChangeGroup{Path: "/team/1", Action: wire.ChangeGroup_DISABLE})).Error, `path "/team"`)
	require.Nil(t, h.setShardCount("", "/team-b", wire.MaxShardCount))
}

func TestRemovedShardsUseMemoryAndQuotaOnlyUntilTheirRelease(t *testing.T) {
	const shardCount = 10_000
	h := newHarness(t, 1)
	h.requireSuccess(newRequest(&wire.SetLimits{Limits: &wire.Limits{MaxLockClaims: shardCount}}))
	require.Nil(t, h.setShardCount("", "/g", shardCount))
	sessionID := h.openSession("worker")
	h.requireSuccess(newRequest(&wire.JoinGroup{Path: "/g", SessionId: sessionID}), newRequest(&wire.AssignShards{
		Path: "/g", Epoch: h.readGroupEpoch("/g"),
		Assignments: []*wire.ShardAssignment{{Index: shardCount - 1, SessionId: sessionID}},
	}))
	grant := &wire.ShardGrant{Index: shardCount - 1, Sequencer: h.events[len(h.events)-1].Sequencer}
	require.Nil(t, h.setShardCount("", "/g", 1))
	for range 2 {
		requireQuotaError(t, h.setShardCount("", "/other", 100), "max_lock_claims")
		h.reopen()
	}
	h.requireSuccess(
		newRequest(&wire.ReleaseShards{Path: "/g", SessionId: sessionID, Grants: []*wire.ShardGrant{grant}}))
	require.Equal(t, groups.ShardsPerBlock, h.groups.GetReservedShardCount())
	require.Nil(t, h.setShardCount("", "/other", shardCount-1))
}

func TestFullCellAcceptsCordonsPinsAndDisabledShards(t *testing.T) {
	h := newHarness(t, 1)
	h.requireSuccess(newGroupRequest(wire.ChangeGroup_CREATE, 0, ""),
		newRequest(&wire.SetLimits{Limits: &wire.Limits{MaxStoredBytes: 1}}))
	require.Nil(t, h.setShardCount("", "/g0", 2))
	entry := newLogEntry(nil, newGroupRequest(wire.ChangeGroup_CORDON, 0, "w"),
		newGroupRequest(wire.ChangeGroup_PIN, 0, "w"),
		newGroupRequest(wire.ChangeGroup_DISABLE, 0, ""),
		newRequest(&wire.ChangeGroup{
			Action: wire.ChangeGroup_SET_COSTS, Path: "/g0", Costs: []*wire.ShardCost{{Index: 1, Cost: 2}},
		}))
	entry.DiskPressure = logwire.DiskPressure_DISK_PRESSURE_REFUSE_WRITES
	for _, response := range h.applyLogEntry(entry) {
		require.Nil(t, response.Error)
	}
}

func TestCostsThatLackDiskSpaceChangeNoOtherCost(t *testing.T) {
	h := newHarness(t, 1)
	h.requireSuccess(newGroupRequest(wire.ChangeGroup_CREATE, 0, ""))
	require.Nil(t, h.setShardCount("", "/g0", 2))
	change := &wire.ChangeGroup{Action: wire.ChangeGroup_SET_COSTS, Path: "/g0", Costs: []*wire.ShardCost{{Cost: 5}}}
	h.requireSuccess(newRequest(change))
	for range txn.MaxExtraSettingCount - 1 { // The allowance then fits one cost.
		require.Nil(t, h.submitUnderPressure(refuseGrowth, nil, newRequest(change)).Error)
	}
	change.Costs = []*wire.ShardCost{{Cost: 9}, {Index: 1, Cost: 9}}
	requireQuotaError(t, h.submitUnderPressure(refuseGrowth, nil, newRequest(change)).Error, "disk space")
	shards := h.Read(newRequest(&wire.ListShards{Path: "/g0", Filter: wire.ListShards_ALL}), nil).GetShards().Owners
	require.Equal(t, []uint32{5, 1}, []uint32{shards[0].Cost, shards[1].Cost})
}

func TestEveryPageOfAGroupFitsAFrame(t *testing.T) {
	const workerCount = 1000
	h := newHarness(t, 1)
	requests := []*wire.Request{newGroupRequest(wire.ChangeGroup_CREATE, 0, "")}
	for index := range groups.MaxCordonsPerGroup {
		requests = append(requests, newGroupRequest(wire.ChangeGroup_CORDON, 0, fmt.Sprintf("%0256d", index)))
	}
	join := &wire.JoinGroup{
		Path: "/g0", Name: strings.Repeat("n", 256), Host: strings.Repeat("h", 256), Value: make([]byte, 1024),
	}
	for index := range wire.MaxLabelsPerWorker {
		join.Labels = append(join.Labels, fmt.Sprintf("%0126d=v", index))
	}
	for range workerCount {
		join.SessionId = h.openSession("worker")
		requests = append(requests, newRequest(join))
	}
	h.requireSuccess(requests...)
	listedCount := 0
	for request := (&wire.GetGroup{Path: "/g0"}); listedCount == 0 || request.PageToken != ""; {
		response := h.Read(newRequest(request), nil)
		require.Less(t, response.SizeVT(), wire.MaxClientFrameBytes)
		require.NotEmpty(t, response.GetGroup().GetWorkers())
		listedCount, request.PageToken = listedCount+len(response.GetGroup().Workers), response.GetGroup().NextPageToken
	}
	require.Equal(t, workerCount, listedCount)
}

// Replicas of the previous release apply the same entry until the upgrade.
func TestFullCellRefusesACordonInStateFormat4(t *testing.T) {
	h := newHarnessWithFormat(t, wire.StateFormat4)
	h.requireSuccess(newGroupRequest(wire.ChangeGroup_CREATE, 0, ""),
		newRequest(&wire.SetLimits{Limits: &wire.Limits{MaxStoredBytes: 1}}))
	requireQuotaError(t, h.submitRequest(newGroupRequest(wire.ChangeGroup_CORDON, 0, "w")).Error, "max_stored_bytes")
}
