# A repeated join ignored `prepares`

**Found by** the tester `reports`.

**Symptom.** The join succeeded, but shards moved to the worker unprepared.

**Cause.** A repeated join changed only the weight.

**Fix.** From format 5 on it also changes `prepares` and the host, which a join during an upgrade loses too. The planner cancels the
open preparations of a worker that no longer prepares.

**Test.** `TestRepeatedJoinChangesWhetherAWorkerPrepares`.
