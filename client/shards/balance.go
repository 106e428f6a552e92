package shards

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// appointedCandidateCount is how many random members campaign for coordinator besides the holder of
// candidateLock. That holder is the oldest member, and a rolling restart in order of age would
// otherwise replace the coordinator once for each member. If all candidates crash, no shard moves until
// the lease of that holder ends.
const appointedCandidateCount = 3

// balanceShards returns an assignment for each of memberNames. The shard counts differ by at most 1,
// and as few shards as possible move from their member in current.
func balanceShards(group settings, memberNames []string, current map[string]assignment) map[string]assignment {
	type member struct {
		name string
		assignment
	}
	isAssigned := make([]bool, group.ShardCount)
	members := make([]member, len(memberNames))
	candidateCount := 0
	for index, name := range memberNames {
		members[index] = member{name, assignment{claimShards(current[name].Shards, isAssigned), current[name].IsCandidate}}
		if members[index].IsCandidate {
			candidateCount++
		}
	}
	for candidateCount < min(appointedCandidateCount, len(members)) {
		if selected := &members[rand.IntN(len(members))]; !selected.IsCandidate {
			selected.IsCandidate = true
			candidateCount++
		}
	}

	// The larger quotas go to the members that have the most shards.
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(len(b.Shards), len(a.Shards)) })
	for index := range members {
		shards := members[index].Shards
		keptCount := min(len(shards), group.getQuota(index, len(members)))
		for _, shard := range shards[keptCount:] {
			isAssigned[shard] = false
		}
		members[index].Shards = shards[:keptCount]
	}
	balanced := make(map[string]assignment, len(members))
	nextShard := 0
	for index, m := range members {
		for ; len(m.Shards) < group.getQuota(index, len(members)); nextShard++ {
			if !isAssigned[nextShard] {
				m.Shards = append(m.Shards, nextShard)
			}
		}
		balanced[m.name] = m.assignment
	}
	return balanced
}

// claimShards returns the valid shards that are not assigned yet, and marks them in isAssigned.
func claimShards(shards []int, isAssigned []bool) []int {
	claimed := make([]int, 0, len(shards))
	for _, shard := range shards {
		if shard >= 0 && shard < len(isAssigned) && !isAssigned[shard] {
			isAssigned[shard] = true
			claimed = append(claimed, shard)
		}
	}
	return claimed
}

// getQuota returns the shard count of the member at memberIndex.
func (s settings) getQuota(memberIndex, memberCount int) int {
	quota := s.ShardCount / memberCount
	if memberIndex < s.ShardCount%memberCount {
		quota++
	}
	return min(quota, cmp.Or(s.MaxShardsPerWorker, quota))
}
