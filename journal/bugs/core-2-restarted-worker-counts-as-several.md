# A bad worker that restarted got a good shard blamed

**Found by** the tester `core`.

**Symptom.** The shard stayed unserved, and every retry went to the bad worker.

**Cause.** Suspects were counted by session, ended ones included. Retries went to the least loaded worker, which had just lost the
shard.

**Fix.** From format 5 on, a suspect does not count if it has left or the reporting worker may be its restart. Counting by name or host
alone would never blame a shard among the workers of one machine. Retries are drawn among the workers within one shard of the least
loaded, and the receiver gives no shard away meanwhile. The third worker to prepare a shard is, if possible, one that serves others.

**Test.** `TestRestartsOfABadWorkerGetNoShardBlamed`, `TestRetriesOfAFailingShardReachAWorkerThatCanServeIt`,
`TestWorkersThatCannotPrepareGetNoShardBlamed`.
