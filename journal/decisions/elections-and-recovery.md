# One status exchange for elections, admission and cold start

**Problem.** A split vote doubles a failover. The plan was a rank order that the primary publishes, but under load the
order of the backups' logs changes with every entry, so the published first candidate is often not electable.

**Choice.** A replica that loses the primary broadcasts its last log position. When a majority has done so, the most
current log campaigns; it waits up to 5 ms for the remaining voters so that all pick the same one. That costs half a
round trip, during which the master lease is usually still running. Cold start needed the same exchange anyway, and
pre-votes no longer race with the receiver's own suspicion.

**Corrections to the first design.**

- *"Messages from a replica's earlier starts are dropped."* Nonces are not ordered, so a delayed admission request
  could make an old start current again; fixing that needs a replicated counter. It is unnecessary. An old
  acknowledgement names an entry before the admission entry, which the replica must hold before it votes, and every
  heartbeat (not only the first) carries the acknowledged index and term for the backup to verify.
- An admitted replica must first adopt the admitting primary's term, or it could acknowledge a deposed one.
- In a cold start a rolled-back replica could vote twice in one term. It now refuses terms up to the highest that any
  peer reported in its first answer to this start.
- "The most current log campaigns" does not bind the voters. A recovering voter grants its vote only to a log that is
  as current as every log it heard of.
- The wait with more than a bare majority is 500 ms, not one silence timeout, so that tuning failover does not weaken it.
- Two concurrent `init` commands could form two cells. Only the replica with the lowest name creates the genesis.

**An append loop after a rollback.** Simulator seed 306100760 did not end. A backup returned on an old disk and was
admitted while its heartbeats were dropped, so it did not learn that it had lost acknowledged entries. The library never
probes below `Progress.Match`, and answered each rejection at once with the same append: 2,000 a second in the scripted
test. Duplicated messages each started another loop, which doubled the rate every 10 ms. The real transport duplicates
nothing, and the first heartbeat ends the loop, so the cost there was up to 256 KiB per round trip until then. The adapter
now drops a rejection at or below `Match`, as the library does while it replicates. That equals a lost message, and
heartbeat replies still trigger retries. Letting the backup detect the loss from appends was rejected: an append does not
say whether its index was acknowledged or is a probe, so that needs another protocol field.
