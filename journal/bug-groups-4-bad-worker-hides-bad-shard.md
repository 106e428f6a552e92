# After one bad worker, one bad shard made all workers failing

**Found by** the tester `groups`.

**Symptom.** A worker failed all shards and left. For a minute, a shard that failed everywhere was not blamed.

**Cause.** The fix of core-8 counted the reports of a worker that had left as evidence of an outage.

**Fix.** A report counts only while one of its suspects is a worker, or the shard is blamed. A report during an outage therefore keeps
its worker as the only suspect. Still open: if the bad worker stays in the group, its reports count for their minute. Ignoring the
reports of earlier owners would bring core-8 back, because a new owner that has not yet timed out looks like one that serves.

**Test.** `TestReportsOfAWorkerThatHasLeftHideNoBadShard`. `TestReportsOfAWorkerThatHasLostItsShardsHideNoBadShard` is an expected
failure.
