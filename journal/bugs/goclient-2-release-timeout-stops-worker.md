# A release timeout stopped a shard worker permanently

**Found by** the tester `goclient`.

**Symptom.** After one handler had exceeded `ReleaseTimeout`, the worker never joined again.

**Cause.** The worker closed its own session, and then took `ErrSessionClosed` for a close by the application.

**Fix.** The membership records that it closed the session itself.

**Test.** `TestWorkerJoinsAgainAfterItsReleaseTimeout`.
