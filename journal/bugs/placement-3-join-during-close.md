# placement-3: a Go worker joined again during `Client.Close`

**Who found it.** The model that worked on `placement`, from a hint.

**How it showed.** While `Close` waited for a slow handler of another worker, one that had exceeded its `ReleaseTimeout` started a new handler.

**Cause.** After that timeout a worker joins again, and `Close` refuses new sessions only once all work has returned, because that work may need one.

**Fix.** A worker does not join again once `Close` has begun.

**Test.** `TestWorkerDoesNotJoinAgainAfterAReleaseTimeoutDuringClose`.
