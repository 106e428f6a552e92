# rebalancing-1: a repaired shard stays unserved for minutes beside idle bad workers

**Who found it.** The model that worked on `rebalancing`, with the random schedules of the testers `fleets` and `handlers`. It was not run on real processes.

**How it showed.** A shard is blamed, and then repaired. Some workers fail every shard, and own none. A healthy worker could serve the shard, which stays unserved for minutes.
Of 2,409 schedules, 17 left a good shard unserved for 2 minutes or more. Three that were traced had this cause, for up to 5 minutes; another is rebalancing-2.

**Cause.** The failures of a blamed shard count against no worker, so a bad worker that gets no other shard counts as healthy. The retries go to the least loaded workers and,
once they are a minute apart, to a random one (fleets-3).

**Fix.** None was tried. To skip the workers on which retries have failed, the shard would have to store them. Cordoning or stopping the bad workers removes them from the choice.

**Test.** `TestRepairedShardIsServedSoonBesideIdleBadWorkers` in `internal/core/planner`, an expected failure.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
