# handlers-3: a drain shortly after a shared outage moved nearly every shard

**Who found it.** The tester `handlers`.

**How it showed.** Every shard of six workers failed for 10 s. 18 s later one worker drained, and 49 or 50 of the 50 shards of the others moved too, unprepared.

**Cause.** The reports of a worker that has left do not count, so its shards proved their receivers. `moveFailed` gave those every shard whose report from the outage was under a minute old.

**Fix.** A failing worker that has such a shard counts as having recovered at the last change of membership. It takes a failed shard only after that shard's next report.

**Cost.** A shard that really fails can wait 30 s longer for such a worker. In 2,409 random schedules (see handlers-6), 12 had less unserved time and 10 more. The total rose by 0.04%,
and there were 0.3% fewer grants; those schedules count no interruption for a move. In the worst, an outage beside three bad workers of five, the omitted move left a shard to go from one
bad worker to the next for 116 s, against 26 s.

**Test.** `TestDrainAfterAnOutageMovesNoShardOfOtherWorkers` in `internal/core/planner`.
