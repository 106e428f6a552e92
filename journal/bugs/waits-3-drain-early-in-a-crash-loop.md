# waits-3: early in a crash loop, a drain gave shards to dead sessions

**Who found it.** `waits`, in the fix of groups-2.

**How it showed.** 3 s into a loop with a restart every 0.2 s, dead sessions got all 10 drained shards.

**Cause.** A loop was recognized only once one of its sessions was unresponsive, which takes 6 s.

**Fix.** More restarts than crashes under one name show it too. The first rule, two restarts with one name, caused
[tenants-2](tenants-2-shared-name-is-no-crash-loop.md). A loop under new names still needs those 6 s, and is an expected failure:
counting by host caused [workers-2](workers-2-staggered-crashes-lose-shares.md).

**Test.** `TestDrainEarlyInACrashLoopGivesNoShardToADeadSession` in `internal/core/planner`.

**Later.** [Backoffs](../decisions/failure-backoff.md) replaced these rules and fixed what was open. The expected failures are now ordinary tests.
