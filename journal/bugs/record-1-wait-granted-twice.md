# record-1: one acquire with `wait_ms` was granted twice

**Found by** the tester `record`.

**Symptom.** The replica of a waiting acquire was killed or paused. The client learned of its grant elsewhere and released it. A
copy with the same key, or the resumed request itself, then acquired the lock again.

**Cause.** A withdrawal had the same result whether it removed the waiter or found no claim, and another attempt followed both.

**Fix.** In state format 5, a withdrawal with `waiter_id` that finds no claim fails with `cancelled`, which ends the request and
every keyed copy. The withdrawal after an unknown outcome has a key of its own, so that a repeat can learn that it removed the
waiter, and continue.

**Test.** `TestCopyOfAWaitWhoseGrantWasReleasedAcquiresNothing` in `internal/server/httpapi`.
