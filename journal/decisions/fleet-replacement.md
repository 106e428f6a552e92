# The revocations of a round grow with its cost

**Problem.** `shard-migration --set scenario=replace` replaces 50,000 workers in 2 minutes, which moves 8,300 shards a second. On contended machines it did not finish in time.
On one machine it passed at that rate: 16,000 workers and 320,000 shards took 41.8 s, of which 38.4 s are the schedule.

**Cause.** A round of the planner revoked at most 1,024 prepared shards, so that releases would not queue. But a round visits every worker and every shard that is moving.
If the rounds are too slow for the rate, old workers and prepared shards accumulate, and the rounds become slower still. A zone's drain has a limit of concurrent moves, and so no such backlog.

`BenchmarkReplacement` shows this at full size. It runs the real planner and state machine, and advances the lease clock by the planner's time and a round trip for each command. Applying takes no time in it.
At this machine's speed and with 10 ms it kept up, and took 123 s. A real cell fell behind at twice the rate.

```sh
go test ./internal/core/planner -run xxx -bench Replacement -benchtime 1x -timeout 30m -planner.workers 50000 -planner.slowdown 3 -planner.roundtrip 50ms
```

**Decision.** A round revokes an eighth as many shards as it visits workers and flagged shards, and at least 1,024. They come last, so they delay no preparation after a crash in that round.
The planner pauses after each command of revocations, which spaces the releases as the rounds did.

| Run, once each; every shard moved once | Before | After |
|---|---|---|
| A real cell as in [million-shards](million-shards.md), with 1,000,000 shards on 60,000 workers that are replaced in 60 s | 209,000 shards after 130 s, at 1,300 a second, when it was stopped | 77.9 s. A shard is unserved for 19 ms at the median, 374 ms at p99 and 2.2 s at most; the probe's p99 is 75 ms |
| The benchmark, with a third of that speed and 50 ms | 1,278 s, with up to 912,000 shards waiting | 178 s |
| The drill with 4,000 workers and 240,000 shards in 29 s, voters at half speed and 20 ms between zones | 52.8 s; a shard is unserved for 129 ms at p99 | 42.8 s; 169 ms, with one change of the primary |

**Options.** A limit of a quarter of the workers, without the flagged shards, took 203 s in the slow benchmark. Limiting the revoked shards that are not yet released would follow the cell's speed,
but a handler that needs a second to stop would then hold a fleet to 1,024 moves a second.
