# handovers-2: a resize or a new worker just after a shared outage moves most shards (open)

**Who found it.** The tester `handovers`.

**How it showed.** Within a minute after an outage of all shards, a resize, an enabled shard or a restarted worker moved 15 to 30 of 30 served shards, without a preparation.

**Cause.** A new shard proves its owner, and a new worker is healthy, without a `recoveredAt`. `canTakeFailedShard` then accepts the outdated reports of the outage.
The fix of handlers-3 covers only a drain.

**No fix was tried.** The tester proposes that `recoveredAt` is at least the time of the join or of the proving grant. A bad worker's replacement would then wait up to 30 s.

**Test.** `TestResizeAfterAnOutageMovesNoServedShard` in `internal/core/planner` is the expected failure.
