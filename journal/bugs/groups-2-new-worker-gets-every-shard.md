# After a fleet's crash, one worker with a new name got every shard

**Found by** the tester `groups`.

**Symptom.** It got 120 of 120 shards, 12 times its share.

**Cause.** The fix of core-1 gave no share to any restart younger than half a lease, which covers the whole first backoff.

**Fix.** Such a restart has no share only while another restart with its name or host has itself stopped renewing. A loop that is too
slow for that has at most one young session at a time.

**Test.** `TestRestartsAfterTheExpiryOfAFleetLimitTheShareOfANewWorker`.
