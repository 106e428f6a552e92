# The outage of a shared database left all shards unowned

**Found by** the tester `core`.

**Symptom.** With handlers that fail after a 5 s timeout, 60 shards moved about 300 times in 45 s, and all were blamed.

**Cause.** A grant that had not yet had the time to fail counted as proof of its worker's health. Three failures blamed a shard even if
every other failed too.

**Fix.** A shard with a current report of a failure proves nothing. From format 5 on, an owner's failure does not count against the
shard while all others have such a report, judged by at most 64 of them; it also clears earlier blame. A worker that recovers gets a
failed shard only after that shard's next report. Costs: that move can wait 30 s, and in a small group whose shards are all bad, the
workers are reported as failing. Shards still move to workers that have not yet failed.

**Test.** `TestOutageOfADependencyLeavesEveryShardOwned`, `TestNoShardMovesAsFailedAfterAnOutageOfADependency`.
