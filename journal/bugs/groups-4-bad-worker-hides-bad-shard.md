# groups-4: after one bad worker, one bad shard made all workers failing

**Who found it.** The tester `groups`.

**How it showed.** A worker failed all shards. For a minute, a shard that failed everywhere was not blamed.

**Cause.** The fix of core-8 counted the reports of that one worker as evidence of an outage. For the planner, they also kept every new
owner unproven.

**Fix.** A report counts only while one of its suspects is a worker, or the shard is blamed. A report during an outage therefore keeps
its worker as the only suspect. If most shards have one worker as their only suspect, and it has lost them, its reports do not count either.

Ignoring every report that only an earlier owner has made was built first, and brought core-8 back: 4 of 10 and 11 of 200 shards lost their
owner in an outage, because a new owner that has not yet timed out looks like one that serves. So did the final rule with two workers,
which pass all shards to each other in an outage, and with two shards. It does not apply there, so those groups still wait for the minute.

In 210 simulated outages (2 to 20 workers, 2 to 40 shards, timeouts of 1 to 25 s), the same 9 have an unowned shard with and without the
rule. All 9 have 20 workers, which notice the outage over 5 s.

**Test.** `TestReportsOfAWorkerThatHasLeftHideNoBadShard` and `TestReportsOfAWorkerThatHasLostItsShardsHideNoBadShard`.
`TestReportsOfOneOfTwoWorkersHideNoBadShard` is the expected failure for two workers.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
