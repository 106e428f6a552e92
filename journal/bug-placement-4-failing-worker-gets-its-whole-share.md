# placement-4: after each backoff, a bad worker interrupted its whole share

**Who found it.** The fixer `placement`, with `shard-fleet --set scenario=misbehavior --set workers=60`.

**How it showed.** The later phase had 99.891% of its shards served, and expects 99.9%.

**Cause.** A worker that prepares but cannot serve got its three shards 65 s after the fault, and again after its backoff. Each was then
unserved for the 3 s in which another worker loaded it.

**Fix.** For one rebalance delay after its backoff, balancing gives such a worker a shard only if it has none. Cost: a repaired worker has its
share 5 s later. A preparation and a failure that together take longer than that delay still affect the whole share.

**Test.** `TestWorkerThatStillFailsAfterItsBackoffInterruptsOneShard`.
