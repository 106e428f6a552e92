# Before format 5, crashes of COMMAND get a healthy shard blamed

**Found by** the tester `groups`.

**Symptom.** After four crashes under `shards run`, a healthy worker waited 20 s for the shard.

**Cause.** The fix of cli-1 reports a crash as the failure of a shard, and format 4 counts ended sessions as suspects.

**Fix.** None; there was no time to test a change of the protocol. The rules of format 4 cannot change, and a client cannot see the
format. The report could become an optional field of `CloseSession` that only format 5 applies.

**Test.** `TestCrashesOfACommandGetNoShardBlamedInStateFormat4` is an expected failure.
