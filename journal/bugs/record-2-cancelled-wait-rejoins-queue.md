# record-2: an open `wait_ms` acquire undid an acknowledged cancellation

**Found by** the tester `record`.

**Symptom.** `DELETE /v1/lock-queue` returned 204 while the session had an open acquire with `wait_ms`. The session was queued
again and got the lock.

**Cause.** That of [record-1](record-1-wait-granted-twice.md).

**Fix.** The same. The open request ends with `cancelled`.

**Test.** `TestLeavingTheQueueEndsAnOpenWait` in `internal/server/httpapi`.
