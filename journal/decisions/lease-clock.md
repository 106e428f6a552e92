# The lease clock as a sum of advances

**Problem.** Session leases must keep running across a failover every 3 s, and stop during an outage.

**First design.** Each entry carries an absolute stamp, and a new primary continues from the last stamp in its log.
That makes the new primary decode its unapplied log tail, or wait for it to be applied, before its first proposal.

**Choice.** Each entry carries the time since the same primary's previous entry, and the state machine adds them up. A
new primary starts at its election and needs no state. Entries that are lost only lose time, which is the safe
direction. Advances are reduced by the 1% drift bound, and at most 500 ms of them may be uncommitted. The cost is that
a 12 s lease ends after 12.12 s plus the outages within it.

**An outage that was only the successor's absence.** A new primary extends all leases if it has not seen the cell serve
for 2 s. "Seen" first meant applying an entry while caught up. In a failover drill on an overloaded machine a takeover
took 24.1 s, with no outage above 439 ms: a replica had received a transfer just as it finished recovering. The simulator
reproduces the needless extension after a restart, a pause and a partition of the successor, in 15 of 15 runs. Now the
commit of a replica's admission entry counts as service, and so does the advance of the lease clock in heartbeats.
Counting any heartbeat was rejected: one that waited in a socket during a real outage would hide that outage.
