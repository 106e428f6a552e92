# groups-5: before format 5, crashes of COMMAND got a healthy shard blamed

**Who found it.** The tester `groups`.

**How it showed.** After four crashes under `shards run`, a healthy worker waited 20 s for the shard.

**Cause.** The fix of cli-1 reports a crash as the failure of a shard, and format 4 counts ended sessions as suspects.

**Fix.** A replica's status has the new field `state_format`, and `shards run` reports a crash only from format 5 on. An older cell
therefore behaves as with the older command. A crash is not counted if the answering replica has no state yet. A field of `CloseSession`
was rejected: older replicas refuse it, and the operator would not see the failure.

**Test.** `TestCrashOfTheCommandIsNotReportedInStateFormat4`.
