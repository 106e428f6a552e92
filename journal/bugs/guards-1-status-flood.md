# guards-1: a burst of status requests stalled consensus

**Who found it.** `guards`.

**How it showed.** A principal without rules sent 24,000 status requests to each replica. Consensus stalled for up to 9 s, and another
team lost its lock.

**Cause.** Each request had its own goroutine, which visited every shard group under the state's read lock.

**Fix.** One task at a time computes a status, and answers all requests that preceded it. The member listings behind `/v1/health` also
take turns.

**Test.** `TestConcurrentRequestsShareAStatus` in `internal/server`.
