# A raised start delay put a granted group back into its start

**Found by** the tester `groups`.

**Symptom.** After a change from 3 s to 5 minutes, the shards of a closed worker stayed unowned without an alert.

**Cause.** The fix of core-5 extended the start after grants had begun, and the planner computed the limit per worker from the new
delay.

**Fix.** Once grants have begun, a change can only shorten the start. The limit grows by the period with which the start was scheduled.

**Test.** `TestRaisedStartDelayWithholdsNoShardAfterTheFirstGrants`.
