# rebalancing-2: an old failure keeps a good shard on a bad worker

**Who found it.** The model that worked on `rebalancing`, with the random schedules of the testers `fleets` and `handlers`. It was not run on real processes.

**How it showed.** Only two workers can take shards, in a group with a third that is cordoned or about to leave. A shard fails briefly on the first, and moves to the second, which then
fails everything. Another shard of the first is bad. The good shard stayed on the bad worker for the 15 minutes of the test.

**Cause.** `moveFailed` excludes a failing worker that is among the shard's suspects. The bad shard has no receiver, so it keeps the first worker failing, and the reports of the bad worker
keep the list of suspects from expiring. With the third worker in the group, failures on two do not blame the shard.

**Fix.** None was tried. Suspects would need their own expiry, which is a new stored field. Cordoning or stopping the bad worker takes the shard from it.

**Test.** `TestShardLeavesABadWorkerForOneOnWhichItFailedLongAgo` in `internal/core/planner`, an expected failure.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
