# The lease clock as a sum of advances

**Problem.** Session leases must keep running across a failover every 3 s, and stop during an outage.

**First design.** Each entry carries an absolute stamp, and a new primary continues from the last stamp in its log.
That makes the new primary decode its unapplied log tail, or wait for it to be applied, before its first proposal.

**Choice.** Each entry carries the time since the same primary's previous entry, and the state machine adds them up. A
new primary starts at its election and needs no state. Entries that are lost only lose time, which is the safe
direction. Advances are reduced by the 1% drift bound, and at most 500 ms of them may be uncommitted. The cost is that
a 12 s lease ends after 12.12 s plus the outages within it.
