# python-10: at the thread limit, a failed release was never repeated

**Found by** the tester `python`.

**Symptom.** `release()` timed out while the process could start no thread. It raised `RuntimeError`, and the lock stayed held.

**Cause.** Only a new thread repeated the release.

**Fix.** `release()` raises its own error, and the next successful renewal repeats the release, as in
[python-3](python-3-refused-release-leaks-lock.md). That attempt ends when the following renewal is due, because both can
share a thread.

**Test.** `test_failed_release_continues_at_the_thread_limit` in `clients/python/tests/test_locks.py`.
