# Shard groups escaped the quotas of teams

**Found by** the tester `guards`.

**Symptom.** A team with a quota of 10 claims created two groups of 1,000,000 shards. No other team could create a group.

**Cause.** Groups were checked only against the cell's limits. So were the numbers of groups, cordons, pins, costs and disabled shards.

**Fix.** In format 5 a group stores the principal that last created or enlarged it, whose `max_lock_claims` limits the shards. Where no
quota names a limit, a principal or subtree with a quota may take half of what the others leave. The bytes of groups are not charged to
a subtree, because those limits keep them near 100 MB. Costs: a principal with a small quota can no longer create a large group for
another's workers, and a check visits all groups, at most 4,096. Older groups have no principal until they grow.

**Test.** `TestPrincipalQuotaLimitsTheShardsOfItsGroups`, `TestSubtreeWithAQuotaLeavesHalfOfEachGroupLimit`.
