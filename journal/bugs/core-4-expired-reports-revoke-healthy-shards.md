# Expired reports of failures revoked healthy shards

**Found by** the tester `core`.

**Symptom.** Long after a short outage, one bad shard made seven others move unprepared.

**Cause.** The planner accepted any old report while its worker was failing. That rule is needed only in format 3, whose reports have
no expiry.

**Fix.** It applies only there.

**Test.** `TestExpiredFailureReportsMoveNoShard`.
