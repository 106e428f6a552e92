# workers-1: one bad worker took the recovered shards of a group out of service

**Who found it.** The tester `workers`, in the fix of tenants-3.

**How it showed.** A worker whose handlers failed joined 65 s after 22 of 24 shards had recovered. Up to 21 shards were unserved for over 40 s.

**Cause.** The planner balanced a recovered shard after one minute, but the state machine blamed it for any failure within five.

**Fix.** Both use `HasRecovered`: a minute after its last retry, the shard's next failure counts against the worker. That changes the effect
of an entry, so a cell in format 4 keeps five minutes on both sides. The minute begins with the retry, not with the report: the longest
backoff would use it up, and a shard that fails slowly would count against workers again. Cost: balancing resumes later by the last
backoff, and a shard that takes over a minute to fail counts against workers until it has failed on three again.

**Test.** `TestBadWorkerGetsNoRecoveredShardBlamed`. `TestShardThatFailsSlowlyStaysAtFault` guards the start of the minute.
