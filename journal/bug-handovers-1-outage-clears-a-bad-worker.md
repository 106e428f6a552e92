# handovers-1: the start of a shared outage clears a bad worker (open)

**Who found it.** The tester `handovers`.

**How it showed.** One of three workers had lost its shards. Then every shard failed everywhere for 10 s, and its former shards noticed first. It got 8 to 12 of the 12 shards,
and most stayed unserved for a minute after the outage.

**Cause.** Those shards are blamed before the outage is recognized. That withdraws all failures of the bad worker, and `moveFailed` gives it every failed shard.

**No fix was tried.** The tester proposes that a worker without a proven shard gets only one after such a withdrawal.

**Test.** `TestBadWorkerStaysFailingAtTheStartOfAnOutage` in `internal/core/planner` is the expected failure.
