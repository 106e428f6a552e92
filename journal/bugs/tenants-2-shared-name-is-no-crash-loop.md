# tenants-2: restarts that shared a name counted as a crash loop

**Who found it.** The tester `tenants`, in the fix of waits-3.

**How it showed.** A fleet with two workers for each name crashed and restarted. One new worker got 117 of 117 shards.

**Cause.** Two restarts with one name were taken for a loop, so none had a share.

**Fix.** From format 5 on, a crash record counts the crashes of its backoff, and only the restarts beyond that count have no share. The
same rule for hosts caused [workers-2](workers-2-staggered-crashes-lose-shares.md), and was removed.
Before format 5, a loop is recognized only after 6 s. So is one
without an earlier crash, whose log equals that of many workers that start on one host.

**Test.** `TestRestartsThatShareANameLimitTheShareOfANewWorker` and `TestDrainEarlyInACrashLoopGivesNoShardToADeadSession`.
