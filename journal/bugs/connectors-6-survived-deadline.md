# connectors-6: a survived deadline failed a later handover

**Found by:** the tester `connectors`.

**Symptom:** `shards run` was stopped and resumed just before the end of its lease. A complete handover later exited with code 9.

**Cause:** The supervisor remembered the missed deadline for good. For the same reason, a later end of the lease had SIGKILL
without SIGTERM.

**Fix:** A drain that released every shard returns the status of COMMAND. After a renewal, the next end of the lease has its own
SIGTERM. `lock` keeps code 9, because its COMMAND may have skipped work.

**Test:** `TestCompleteHandoverSucceedsAfterAnEarlierDeadline` and `TestEachLeaseEndHasOneSIGTERM`.
