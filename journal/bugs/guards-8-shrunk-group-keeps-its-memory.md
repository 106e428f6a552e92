# A group that had shrunk kept the memory of its largest size

**Found by** the tester `guards`.

**Symptom.** Twelve groups, created with 1,000,000 shards and resized to 1, made one primary after another run out of memory.

**Cause.** A resize freed the quota, but the group's blocks and the planner's copy only grew.

**Fix.** Blocks beyond the shard count and the last claim of a worker are freed, and the planner replaces a copy that is over twice as
large as needed. A worker that keeps a high shard keeps the memory, so from format 5 on it also keeps the quota.

**Test.** `TestShrunkGroupFreesTheMemoryOfItsFormerSize`, `TestRemovedShardsUseMemoryAndQuotaOnlyUntilTheirRelease`.
