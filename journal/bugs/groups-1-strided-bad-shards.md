# Bad shards at a stride counted as an outage of all shards

**Found by** the tester `groups`.

**Symptom.** With every 16th of 1,024 shards failing, none was blamed, they moved without a backoff, and all workers stayed failing.

**Cause.** The fix of core-8 sampled exactly the multiples of `shard_count / 64`.

**Fix.** The sample takes one shard of each of 64 ranges, at an offset that is a hash of the range's number. It is still a sample, so a
large group in which nearly all shards fail can count as an outage. Only format 5 samples.

**Test.** `TestBadShardsAtAStrideAreBlamed`.
