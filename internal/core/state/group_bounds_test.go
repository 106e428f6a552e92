package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/core/state/groups"
	"github.com/rookline/lockcell/internal/protocol/wire"
)

func newGroupRequest(action wire.ChangeGroup_Action, groupIndex int, workerName string) *wire.Request {
	change := &wire.ChangeGroup{Path: fmt.Sprint("/g", groupIndex), Action: action, WorkerName: workerName}
	if action == wire.ChangeGroup_CREATE {
		change.Settings = &wire.GroupSettings{ShardCount: new(uint32(1))}
	}
	return newRequest(change)
}

func TestCordonsAndPinsOfAllGroupsAreLimited(t *testing.T) {
	const groupCount = groups.MaxCordonAndPinCount / groups.MaxCordonsPerGroup
	h := newHarness(t, 1)
	requests := []*wire.Request{
		newGroupRequest(wire.ChangeGroup_CREATE, groupCount, ""),
		newGroupRequest(wire.ChangeGroup_PIN, groupCount, "w"),
	}
	for groupIndex := range groupCount {
		requests = append(requests, newGroupRequest(wire.ChangeGroup_CREATE, groupIndex, ""))
	}
	for index := range groups.MaxCordonAndPinCount - 1 {
		requests = append(requests, newGroupRequest(wire.ChangeGroup_CORDON, index%groupCount, fmt.Sprint(index)))
	}
	h.requireSuccess(requests...)
	excess := []*wire.Request{
		newGroupRequest(wire.ChangeGroup_CORDON, groupCount, "w"), newGroupRequest(wire.ChangeGroup_PIN, 1, "w"),
	}
	for range 2 {
		for _, request := range excess {
			require.Equal(t, wire.Code_QUOTA_EXCEEDED, h.submitRequest(request).Error.GetCode())
		}
		h.requireSuccess(newGroupRequest(wire.ChangeGroup_PIN, groupCount, "other"))
		h.reopen()
	}
	h.requireSuccess(newGroupRequest(wire.ChangeGroup_DELETE, 0, ""))
	h.requireSuccess(excess...)
}

func TestJoinScansALimitedNumberOfClaims(t *testing.T) {
	h := newHarness(t, 1)
	sessionID := h.openSession("worker")
	newJoinRequest := func(path string) *wire.Request {
		return newRequest(&wire.JoinGroup{
			Path: path, SessionId: sessionID, Settings: &wire.GroupSettings{ShardCount: new(uint32(1))},
		})
	}
	var requests []*wire.Request
	for index := range groups.MaxClaimsAtJoin {
		requests = append(requests, newRequest(&wire.Acquire{Path: fmt.Sprint("/", index), SessionId: sessionID}))
	}
	h.requireSuccess(requests...)
	h.requireSuccess(newJoinRequest("/first"), newRequest(&wire.Acquire{Path: "/last", SessionId: sessionID}),
		newJoinRequest("/first"))
	require.Equal(t, wire.Code_QUOTA_EXCEEDED, h.submitRequest(newJoinRequest("/second")).Error.GetCode())
}

func TestShardsThatAnEntryAddsAndRemovesGetNoBlocks(t *testing.T) {
	h := newHarness(t, 1)
	newResizeRequest := func(shardCount uint32) *wire.Request {
		return newRequest(&wire.ChangeGroup{
			Path: "/g0", Action: wire.ChangeGroup_CONFIGURE, Settings: &wire.GroupSettings{ShardCount: &shardCount},
		})
	}
	h.requireSuccess(newGroupRequest(wire.ChangeGroup_CREATE, 0, ""), newResizeRequest(wire.MaxShardCount),
		newResizeRequest(1))
	require.Equal(t, groups.ShardsPerBlock, h.groups.GetReservedShardCount())
}
