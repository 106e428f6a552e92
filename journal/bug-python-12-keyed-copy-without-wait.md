# python-12: a keyed copy with `wait_ms: 0` was rejected

**Found by** the tester `python`.

**Symptom.** The repeat of a granted acquire with its remaining wait, 0, got `request_id_reused`. By reading, a keyed wait also
got `lock_held` at once after 64 disconnects, even for a free lock.

**Cause.** Whether an acquire waits is part of its fingerprint. Each disconnect ends one attempt, and the attempts were limited to
64.

**Fix.** After `request_id_reused`, the handler tries the other value of `wait`, which finds the stored result or is rejected too.
That needs no new fingerprint, so it also matches results of earlier releases. Only `wait_ms` limits the attempts.

**Test.** `TestCopiesWithAndWithoutWaitHaveOneResult` and `TestWaitContinuesAfterAnyNumberOfDisconnects` in
`internal/server/httpapi`.
