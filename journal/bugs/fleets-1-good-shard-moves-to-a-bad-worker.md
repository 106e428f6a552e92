# fleets-1: a good shard moved to a bad worker and stayed there

**Who found it.** The tester `fleets`.

**How it showed.** One of two workers failed everything, and then one of two shards failed everywhere. After the worker's backoff, neither shard was served again.

**Cause.** The failed shard waited for its next report before it moved, but counted in its owner's load, so balancing took the good one. Each worker then
had only a failed shard, which looks like an outage of a dependency, in which nothing moves.

**Fix.** Balancing takes only failed shards from a worker that has one, unless that is pinned or has an external claim.
The first fix took none at all, which caused handlers-6.

**Cost.** A worker that has recovered can wait for the next report, 30 s, before it gets served shards from such a worker.

**Test.** `TestGoodShardIsNotExchangedForABadOneWithABadWorker` in `internal/core/planner`.
