# handlers-4: retries of a shard that fails slowly move healthy shards

**Who found it.** The tester `handlers`.

**How it showed.** A blamed shard failed 20 s after each start. Healthy shards moved 3 times in 330 s. The moves were prepared, so none was unserved.

**Cause.** A retry can go to a worker with one shard more than the least loaded. `isRetrying` exempts that worker from balancing for 10 s, but the retried shard cannot move for 60 s,
so balancing takes a healthy one.

**Fix.** None. Two attempts made the test pass, but left good shards unserved for longer in 958 random schedules (see handlers-6):

| Attempt | Unserved shard seconds | Schedules with a shard unserved for 2 minutes |
|---|---|---|
| `isRetrying` for as long as the shard is failing | 0.6% more | 20, against 16 |
| A donor's load excludes its failing shards | 0.05% more | 18, against 16 |

The likely reason is rebalancing-1: only the failure of a healthy shard counts against an idle bad worker, so these moves also keep the retries away from it.
A needless move does less harm than an unserved shard.

**Test.** `TestRetriesOfAShardThatFailsSlowlyMoveNoOtherShard` in `internal/core/planner`, an expected failure.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
