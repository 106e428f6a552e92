# workers-2: after staggered crashes, one new worker got 13 times its share

**Who found it.** The tester `workers`, in the fix of tenants-2.

**How it showed.** On each of four hosts, three workers crashed, and the fourth 7 s later. After their restart, a new worker got 95 of 119 shards.

**Cause.** The count of crashes was reset when the first backoff ended, so three of four restarts were taken for a crash loop. The same
happened if three workers drained and only the fourth crashed.

**Fix.** The count lasts as long as the growth of the backoff, which is five minutes after its end. No count explains the workers that
drained, so the rule again applies only to names, not to hosts.

**Open.** That undoes a part of the fix of [waits-3](waits-3-drain-early-in-a-crash-loop.md): a loop under new names is recognized only
when one of its sessions has missed a renewal, after 6 s, as in 3a6293b. A second loop under one name within the five minutes can take as
long. Workers that share one name, and outnumber its crashes, have no share for the first 6 s of a backoff.

**Test.** `TestRestartsAfterStaggeredCrashesLimitTheShareOfANewWorker`. Its case "one name with drains", and the case with new names of
`TestDrainEarlyInACrashLoopGivesNoShardToADeadSession`, are expected failures.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
