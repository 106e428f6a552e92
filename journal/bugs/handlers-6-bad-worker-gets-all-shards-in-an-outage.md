# handlers-6: during a shared outage, a bad worker got all shards when its backoff ended

**Who found it.** The tester `handlers`. It was a regression of the fix of fleets-1.

**How it showed.** One of three workers was bad, and then every shard failed everywhere for 70 s. All 12 shards moved to the bad worker, and most had no handler for over a minute after the outage.

**Cause.** Balancing used to give a worker one shard after its backoff, whose failure made it failing again before the next reports. The fix of fleets-1 excluded every donor with a
failed shard, which in an outage is every donor. `moveFailed` then saw a healthy worker, and gave it everything.

**Fix.** Such a donor gives its failed shards for balance, and only those.

The options were compared on random schedules of worker faults, outages, drains and pins in the planner's fleet, each 7 minutes long. In 958 schedules with many worker faults:

| Option | Unserved shard seconds | Schedules better / worse | With a shard unserved for 2 minutes |
|---|---|---|---|
| Before | 239,692 | | 16 |
| The fixes of fleets-1 and fleets-3 undone | 238,686 | 51 / 34 | 16 |
| The limit of one shard in `moveFailed` too | 240,043 | 17 / 36 | 19 |
| Failed shards move for balance (chosen) | 237,617 | 50 / 25 | 16 |

The limit in `moveFailed` also holds back a good worker, because a shard that has failed proves nothing for a minute.

**Cost.** As before the fix of fleets-1, the one shard can fail on enough workers to be blamed, or stay on the bad worker for a minute after the outage.
A worker that reports its failure only after the next reports of the others still gets their shards.

**Test.** `TestBadWorkerGetsOneShardWhenItsBackoffEndsInAnOutage` in `internal/core/planner`.
