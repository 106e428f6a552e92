# One unloadable shard kept all others from a new worker

**Found by** the tester `core`.

**Symptom.** The worker had no shard after 450 s.

**Cause.** The failure cancelled the worker's other preparations, and after each backoff it was offered the same shard.

**Fix.** A worker that has failed only to prepare, a flag of format 5, completes its other preparations for balance, and is not offered
that shard again while the failure is recorded. The rest of its share still waits for the backoff.

**Test.** `TestUnloadableShardKeepsNoOtherFromANewWorker`.
