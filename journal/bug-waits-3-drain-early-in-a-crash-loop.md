# waits-3: early in a crash loop, a drain gave shards to dead sessions

**Who found it.** `waits`, in the fix of groups-2.

**How it showed.** 3 s into a loop with a restart every 0.2 s, dead sessions got all 10 drained shards.

**Cause.** A loop was recognized only once one of its sessions was unresponsive, which takes 6 s.

**Fix.** Two restarts with one name show it too. A loop that takes a new name each time still needs those 6 s, because it equals the
restart of all workers of one host.

**Test.** `TestDrainEarlyInACrashLoopGivesNoShardToADeadSession` in `internal/core/planner`.
