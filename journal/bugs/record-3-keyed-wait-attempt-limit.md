# record-3: after 64 disconnects, a keyed wait got `lock_held` for a free lock

**Found by** the tester `python` as a lead, and reproduced by the tester `record`.

**Symptom.** A client whose read timeout was shorter than its `wait_ms` repeated a keyed acquire. The 65th copy failed at once.

**Cause.** Each disconnect ends one attempt. The attempts were limited to 64, and their end was reported as a timeout.

**Fix.** Only `wait_ms` limits the attempts. Each copy replays the earlier ones, at two log entries each.

**Test.** `TestWaitContinuesAfterAnyNumberOfDisconnects` in `internal/server/httpapi`.
