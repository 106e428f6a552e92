# A hanging worker inherited a crashed worker's shards

**Found by** the list of known bugs.

**Symptom.** Those shards were unserved for up to 65 s. Also, a shard that crashes its workers is not recognized.

**Cause.** The expiry grants a shard to its successor, prepared or not, and a worker that never prepares has the lowest load.

**Fix.** Workers that serve a shard are preferred as successors. One that begins to hang only later can still be chosen. The second
part is open. Blaming a shard after three expiries was considered and not built: three machines that fail in turn look the same, as do
the shards that move together with a bad one, and withholding those would break the promise that a crashed worker's shards move when
its lease ends.

**Test.** `TestShardsOfACrashedWorkerAvoidAWorkerThatHasNeverPrepared`. `TestShardThatCrashesItsWorkersIsBlamed` is an expected
failure.
