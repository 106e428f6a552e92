# After an outage, a crashed worker's restart escaped the backoff

**Found by** the tester `reports`.

**Symptom.** The restart was not failing, and got all shards of its predecessor.

**Cause.** The last renewal was computed as the expiry minus the lease, but the outage had extended the lease.

**Fix.** From format 5 on it follows from the deadline without extensions, which is read before a removal in several steps resets it. A
healthy worker that abandons its session in a long outage and joins again is still failing for 5 s: the cell sees exactly what it sees
of a crash and a restart.

**Test.** `TestCrashBackoffAppliesExactlyToTheRestartOfAWorker`.
