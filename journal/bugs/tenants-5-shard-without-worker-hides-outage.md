# tenants-5: one shard without a worker hid the outage of a dependency

**Who found it.** The tester `tenants`.

**How it showed.** While an operator held one shard with `lockcell lock`, an outage got 7 or 8 of 24 healthy shards blamed.

**Cause.** No worker reports such a shard, so it counted as healthy.

**Fix.** A shard counts as healthy only if a worker owns it.

**Test.** `TestShardWithoutAWorkerHidesNoOutageOfADependency`.
