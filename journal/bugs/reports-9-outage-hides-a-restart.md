# reports-9: after an outage, the crash backoff applied to the wrong workers

**Who found it.** The tester `reports`.

**How it showed.** A crashed worker's restart was not failing, and got all shards of its predecessor. A healthy worker that abandoned its
session in a long outage and joined again was failing for 5 s.

**Cause.** The last renewal was computed as the expiry minus the lease, but the outage had extended the lease. The healthy worker tried to
close its session only during the outage, so the cell saw an expiry and a restart.

**Fix.** From format 5 on, the last renewal follows from the deadline without extensions, which is read before a removal in several steps
resets it. The Go and Python workers repeat a failed close after they have joined again, which also frees the shards before the lease ends.
A close before the join would send them to other workers.

**Test.** `TestCrashBackoffAppliesExactlyToTheRestartOfAWorker`, `TestRestartDuringAnOutageIsInTheCrashBackoff`,
`TestWorkerThatReplacesItsSessionAfterAnOutageIsNotFailing` and `test_worker_closes_its_previous_session_after_an_outage`.
