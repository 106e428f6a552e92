# fleets-5: one bad shard let a crash loop keep good shards

**Who found it.** The tester `fleets`.

**How it showed.** One of two workers crashed every 3 s, and one shard of the other was bad. At each expiry, six shards went to other sessions of the crash loop.

**Cause.** A reported failure and a crash backoff gave the same rank, within which the empty sessions had the least load. Since core-2 the restarts count as one
worker, so the shard was not blamed, and the healthy worker stayed failing.

**Fix.** Among failing workers, one that serves a shard and follows no crash comes first. The limit of 4 times its share still applies.

**Test.** `TestCrashLoopGetsNoShardsFromAWorkerWithOneBadShard` in `internal/core/planner`.
