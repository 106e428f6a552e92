# The release timeout ignored jeopardy

**Found by** the tester `goclient`.

**Symptom.** A handler that blocked after jeopardy kept its shard unserved indefinitely, and nothing was logged.

**Cause.** The timeout began at the end of the grant, and not of the context that the handler had.

**Fix.** Each period of validity has its own timeout, which begins when the handler's context ends for any reason.

**Test.** `TestReleaseTimeoutAppliesAfterJeopardy`.
