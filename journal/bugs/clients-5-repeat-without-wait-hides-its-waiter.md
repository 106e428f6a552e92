# clients-5: a repeat with `wait_ms: 0` returned `lock_held`, and the session got the lock later

**Found by** the tester `clients`.

**Symptom.** The replica of a wait without a key was killed. The repeat with the remaining time, 0, got `lock_held`, but the waiter stayed.

**Cause.** An acquire that does not wait had the same result with and without a waiter of its session.

**Fix.** In state format 5, it fails with `failed_precondition` if it has a gateway-form ID and the waiter is not numbered. Removing the
waiter was rejected: the request may be no repeat, and would then end another wait of the session.

**Cost.** An HTTP client that tries a lock for which its session is queued gets 412 in place of 409.

**Test.** `TestRepeatWithoutKeyAndWaitReportsTheRemainingWaiter` in `internal/server/httpapi`.
