package state

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rookline/lockcell/internal/protocol/wire"
)

const largeGroupPath = "/large"

// newLargeGroup gives each of workerCount workers every workerCount-th shard. It returns their session IDs.
func newLargeGroup(h *harness, shardCount, workerCount int) (sessionIDs []uint64) {
	for index := range workerCount {
		sessionIDs = append(sessionIDs, h.openSession(fmt.Sprint("worker-", index)))
	}
	assignLargeGroup(h, shardCount, sessionIDs, nil)
	return sessionIDs
}

// assignLargeGroup is newLargeGroup for existing sessions, which have secret.
func assignLargeGroup(h *harness, shardCount int, sessionIDs []uint64, secret []byte) {
	require.Nil(h.t, h.setShardCount("", largeGroupPath, uint32(shardCount)))
	for _, id := range sessionIDs {
		join := newRequest(&wire.JoinGroup{Path: largeGroupPath, SessionId: id})
		join.SessionSecret = secret
		h.requireSuccess(join)
	}
	request := &wire.AssignShards{Path: largeGroupPath, Epoch: h.readGroupEpoch(largeGroupPath)}
	for index := range shardCount {
		assignment := &wire.ShardAssignment{Index: uint32(index), SessionId: sessionIDs[index%len(sessionIDs)]}
		request.Assignments = append(request.Assignments, assignment)
		if len(request.Assignments) == wire.MaxAssignmentsPerCommand || index == shardCount-1 {
			h.requireSuccess(newRequest(request))
			request.Epoch, request.Assignments, h.events = h.Position().Index, nil, nil
		}
	}
}

// makeUnresponsive lets over half a lease pass, after which only the sessions with renewedIDs renew.
func (h *harness) makeUnresponsive(renewedIDs []uint64) {
	h.advanceClock(wire.DefaultSessionLease/2 + time.Second)
	h.requireSuccess(newRequest(&wire.RenewSessions{SessionIds: renewedIDs}))
}

func newLargeGroupReads(pageSize uint32) map[string]*wire.Request {
	newListing := func(filter wire.ListShards_Filter) *wire.Request {
		return newRequest(&wire.ListShards{Path: largeGroupPath, PageSize: pageSize, Filter: filter})
	}
	return map[string]*wire.Request{
		"owned": newListing(wire.ListShards_OWNED), "unserved": newListing(wire.ListShards_UNSERVED),
		"group":  newRequest(&wire.GetGroup{Path: largeGroupPath, PageSize: pageSize}),
		"groups": newRequest(&wire.ListGroups{Path: "/"}),
	}
}

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// These reads hold the mutex that Apply needs. Each once collected the state of every shard of a crashed worker.
func TestMemoryOfAPageDoesNotGrowWithTheShardsOfCrashedWorkers(t *testing.T) {
	const shardCount, maxAllocatedBytes = 30_000, 32 << 10
	h := newHarness(t, 1)
	h.makeUnresponsive(newLargeGroup(h, shardCount, 30)[:10])
	for name, request := range newLargeGroupReads(10) {
		var response *wire.Response
		allocatedBytes := measureAllocatedBytes(func() { response = h.Read(request, nil) })
		require.Nil(t, response.Error)
		require.Less(t, allocatedBytes, uint64(maxAllocatedBytes), name)
	}
	require.EqualValues(t, shardCount*2/3, h.DescribeGroups()[0].UnservedCount)
}

// TestCountsAndFiltersOfAGroupAgreeWithItsShards has several blocks, with shards in every state and removed ones.
func TestCountsAndFiltersOfAGroupAgreeWithItsShards(t *testing.T) {
	const shardCount, remainingCount = 1000, 900
	h := newHarness(t, 1)
	sessionIDs := newLargeGroup(h, shardCount, 200)
	listShards := func(filter wire.ListShards_Filter) (shards []*wire.ShardOwner) {
		for request := (&wire.ListShards{Path: largeGroupPath, PageSize: 7, Filter: filter}); ; {
			page := h.Read(newRequest(request), nil).GetShards()
			shards, request.PageToken = append(shards, page.Owners...), page.NextPageToken
			if request.PageToken == "" {
				return shards
			}
			require.Len(t, page.Owners, int(request.PageSize))
		}
	}
	for _, shard := range listShards(wire.ListShards_OWNED) {
		if shard.Index%97 == 0 {
			h.requireSuccess(newRequest(&wire.ReportShardFailure{
				Path: largeGroupPath, SessionId: shard.SessionId, Index: shard.Index, Sequencer: shard.Sequencer,
			}))
		}
		if shard.Index%50 == 0 {
			h.requireSuccess(
				newRequest(&wire.ChangeGroup{
					Path: largeGroupPath, Action: wire.ChangeGroup_DISABLE, Index: shard.Index,
				}))
		}
	}
	h.requireSuccess(newRequest(&wire.CloseSession{SessionId: sessionIDs[50]}),
		newRequest(&wire.CloseSession{SessionId: sessionIDs[51]}))
	require.Nil(t, h.setShardCount("", largeGroupPath, remainingCount))
	h.makeUnresponsive(sessionIDs[2:])
	for range 2 {
		var unserved, owned []*wire.ShardOwner
		counts := map[wire.ShardOwner_State]uint32{}
		for _, shard := range listShards(wire.ListShards_ALL) {
			counts[shard.State]++
			if shard.State.IsUnserved() {
				unserved = append(unserved, shard)
			}
			if shard.Sequencer != 0 {
				owned = append(owned, shard)
			}
		}
		require.Len(t, counts, len(wire.ShardOwner_State_name))
		require.Equal(t, formatMessages(unserved), formatMessages(listShards(wire.ListShards_UNSERVED)))
		require.Equal(t, formatMessages(owned), formatMessages(listShards(wire.ListShards_OWNED)))
		info := h.DescribeGroups()[0]
		require.EqualValues(t, len(unserved), info.UnservedCount)
		require.Equal(t, counts[wire.ShardOwner_UNOWNED], info.UnownedCount)
		require.Equal(t, counts[wire.ShardOwner_FAILING], info.FailingShardCount)
		require.Equal(t, counts[wire.ShardOwner_DISABLED], info.DisabledCount)
		h.reopen()
	}
}

// BenchmarkLargeGroupReads measures for how long one page holds the mutex of Apply, with a million shards on 60,000
// workers: while all renew, while one has stopped, and while a third have.
func BenchmarkLargeGroupReads(b *testing.B) {
	const workerCount = 60_000
	h := newHarness(b, 1)
	sessionIDs := newLargeGroup(h, wire.MaxShardCount, workerCount)
	h.advanceClock(wire.DefaultSessionLease/2 + time.Second)
	for _, crashedCount := range []int{workerCount / 3, 1, 0} {
		h.requireSuccess(newRequest(&wire.RenewSessions{SessionIds: sessionIDs[crashedCount:]}))
		for name, request := range newLargeGroupReads(wire.MaxPageSize) {
			b.Run(fmt.Sprintf("crashed=%d/%s", crashedCount, name), func(b *testing.B) {
				for b.Loop() {
					require.Nil(b, h.Read(request, nil).Error)
				}
			})
		}
	}
}

func TestShardsHoldFewPointers(t *testing.T) {
	const shardCount = 60_000
	h := newHarness(t, 1)
	newLargeGroup(h, shardCount, 30)
	runtime.GC() // Pools are emptied by the second collection.
	_, scannableBefore := readHeapBytes()
	reopened := openHarness(t, h.store, h.tx.Bounds)
	_, scannable := readHeapBytes()
	runtime.KeepAlive([]*harness{h, reopened})
	require.Less(t, (scannable-scannableBefore)/shardCount, int64(16))
}
