package shards

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/rookline/lockcell/client"
)

func TestBalanceRepairsAnyAssignmentAndIsThenStable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		group := settings{ShardCount: rapid.IntRange(1, 40).Draw(t, "shards"), MaxShardsPerWorker: rapid.IntRange(0, 20).Draw(t, "limit")}
		names := rapid.Map(rapid.IntRange(0, 12), strconv.Itoa)
		members := rapid.SliceOfNDistinct(names, 1, -1, rapid.ID).Draw(t, "members")
		assignments := rapid.Map(rapid.SliceOf(rapid.IntRange(-1, 41)), func(shards []int) assignment { return assignment{Shards: shards} })
		balanced := balanceShards(group, members, rapid.MapOf(names, assignments).Draw(t, "current"))

		expectedCount := group.ShardCount
		if group.MaxShardsPerWorker > 0 {
			expectedCount = min(expectedCount, group.MaxShardsPerWorker*len(members))
		}
		isAssigned, actualCount := make([]bool, group.ShardCount), 0
		for _, name := range members {
			require.Contains(t, []int{0, 1}, len(balanced[name].Shards)-expectedCount/len(members))
			for _, shard := range balanced[name].Shards {
				require.False(t, isAssigned[shard])
				isAssigned[shard] = true
				actualCount++
			}
		}
		require.Equal(t, expectedCount, actualCount)
		require.Empty(t, findChangedMembers(balanced, balanceShards(group, members, balanced)))
	})
}

func TestLargestAssignmentFitsInAFile(t *testing.T) {
	balanced := balanceShards(settings{ShardCount: MaxShardCount}, []string{"only"}, nil)
	require.Less(t, len(encodeJSON(balanced["only"])), client.MaxFileSizeBytes)
}
