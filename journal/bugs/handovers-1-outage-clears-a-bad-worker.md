# handovers-1: the start of a shared outage clears a bad worker

**Who found it.** The tester `handovers`.

**How it showed.** One of three workers had lost its shards. Then every shard failed everywhere for 10 s, and its former shards noticed first. It got 8 to 12 of the 12 shards,
and most stayed unserved for a minute after the outage.

**Cause.** Those shards are blamed before the outage is recognized. That withdraws all failures of the bad worker, and `moveFailed` gives it every failed shard.

**Attempts.** None was kept. The schedules and the cells are as in [handovers-2](handovers-2-resize-after-an-outage.md).

| Attempt | Planner tests | Outage and a bad worker (872) | Outage alone (709) |
|---|---|---|---|
| The withdrawal ends the backoff now instead of erasing it, and `moveFailed` gives such a worker one shard until it is proven | Not fixed, and `TestBadShardsAtAStrideAreBlamed` fails | Not run | Not run |
| Only that limit, for a worker whose failures were all withdrawn | Pass; not fixed | 4 / 17, +0.1% | 8 / 11, -3.8% |
| A worker without a shard and with over two failures stays failing after the withdrawal | Pass; fixed | 8 / 20, +0.1% | 16 / 5, -9.0% |

By reading, the limit fails because balancing gives the worker a shard that has not failed yet, which proves it at once. The last attempt also keeps a good worker failing
after an outage, so it harms the class that it is meant for: in its worst schedule a good shard was unserved for 84 s instead of 14 s.

**Test.** `TestBadWorkerStaysFailingAtTheStartOfAnOutage` in `internal/core/planner` is the expected failure.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
