# placement-4: after each backoff, a bad worker interrupted its whole share

**Who found it.** The model that worked on `placement`, with `shard-fleet --set scenario=misbehavior --set workers=60`.

**How it showed.** The later phase had 99.891% of its shards served, and expects 99.9%.

**Cause.** A worker that prepares but cannot serve got its three shards 65 s after the fault, and again after its backoff. Each was then
unserved for the 3 s in which another worker loaded it.

**Fix.** Balancing gives such a worker one shard until it is proven, for at most 12 rebalance delays.
A failure of that shard then cancels the other preparations. Cost: a
repaired worker has its share one preparation later. A handler that takes longer to fail than to prepare still affects the whole share.
A first version waited for one rebalance delay, which also delayed workers that do not preload.

**Test.** `TestWorkerThatStillFailsAfterItsBackoffInterruptsOneShard` and `TestRecoveredWorkerGetsItsShareAlthoughItsFirstMoveIsStuck`.
