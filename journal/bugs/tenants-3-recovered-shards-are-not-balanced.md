# tenants-3: shards that had recovered were not balanced for five minutes

**Who found it.** The tester `tenants`.

**How it showed.** After 22 of 24 shards had failed for 8 s, three new workers got 0, 1 and 1 shards instead of 4 each.

**Cause.** The planner treated a shard as failing for the whole retention of its record. By reading, it also omitted the preparation of
such a shard in a drain or after a crash.

**Fix.** From format 5 on, that ends a minute after the last retry. Changing only the planner caused
[workers-1](workers-1-bad-worker-blames-recovered-shards.md).
Cost: balancing can disturb a shard that only its owner can serve after one minute
instead of five.

**Test.** `TestShardsThatHaveRecoveredAreBalanced`.
