# handovers-2: a resize or a new worker just after a shared outage moves most shards

**Who found it.** The tester `handovers`.

**How it showed.** Within a minute after an outage of all shards, a resize, an enabled shard or a restarted worker moved 15 to 30 of 30 served shards, without a preparation.

**Cause.** A new shard proves its owner, and a new worker is healthy, without a `recoveredAt`. `canTakeFailedShard` then accepts the outdated reports of the outage.
The fix of handlers-3 covers only a drain.

**Attempts.** None was kept, because each leaves some class of faults worse. They ran in the planner's fleet on 2,314 random schedules like those of handlers-6,
half of them with a forced outage of all shards, and some with resizes. The cells give the schedules with less and more unserved time, and the change of its sum.

| A worker takes no failed shard whose report precedes | Planner tests | Outage and a bad worker (872) | Outage alone (709) | Bad worker alone (376) |
|---|---|---|---|---|
| Its join | Pass; the resize is not fixed | 152 / 111, -6.6% | 25 / 29, +8.4% | 0 / 3, +0.5% |
| Its join, if two workers fail all their shards | Pass; the resize is not fixed | 103 / 77, -5.7% | 12 / 17, +8.2% | 0 / 1, +0.2% |
| Its last grant of a shard without a failure, while it is failing | `TestBadShardsAtAStrideAreBlamed` fails | Not run | Not run | Not run |
| The oldest such grant that it holds | Pass; the resize is fixed | 22 / 15, +0.4% | 13 / 9, -1.8% | Equal |

The last is the closest, with 1.2% fewer grants; the schedules count no interruption for a move. But in its worst schedule a good shard was unserved for 62 s instead of 6 s,
and the planner has to remember the times of grants, which a new primary lacks. With either rule for joins, one schedule left a good shard unserved for 336 s instead of 17 s.

**Test.** `TestResizeAfterAnOutageMovesNoServedShard` in `internal/core/planner` is the expected failure.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
