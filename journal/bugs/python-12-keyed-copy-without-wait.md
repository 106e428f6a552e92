# python-12: a keyed copy with `wait_ms: 0` was rejected

**Found by** the tester `python`.

**Symptom.** The repeat of a granted acquire with its remaining wait, 0, got `request_id_reused`.

**Cause.** Whether an acquire waits is part of its fingerprint.

**Fix.** After `request_id_reused`, the handler tries the other value of `wait`, which finds the stored result or is rejected too.
That needs no new fingerprint, so it also matches results of earlier releases.

**Test.** `TestCopiesWithAndWithoutWaitHaveOneResult` in `internal/server/httpapi`.
