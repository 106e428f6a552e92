# Checking drill histories

## Problem

A full-size drill has over a million operations on Zipf keys and a million files; the largest has 20 million operations
from 1,000 processes. A search for a linearization is exponential in the number of overlapping calls, and a failover makes
hundreds overlap on a hot key.

## Options

| Option | Assessment |
|---|---|
| Porcupine on each path | Needs no trust in revisions, but cannot be relied on to finish on hot paths. Kept as a cross-check of paths with at most 10 overlapping calls. |
| Partition by path and load each partition | Not built. One hot path of 20 million 128-byte entries is 2.6 GB however many partitions there are. |
| One global replay in revision order | Not built. It holds every file in memory and uses one core. |
| External sort by (path, revision), streaming models | Chosen. Memory does not depend on skew. |

Three details make the stream sufficient:

- A read sorts at the *modify* revision that it returned, and claims that version up to its own revision. The next write
  contradicts the claim or not, so no lookahead is needed.
- Calls of unknown outcome sort first, so a model knows all of them before it sees a reply.
- Real time is checked once for all paths, against the earliest time at which any client saw each revision. With the
  `read-before-apply` defect, this caught a read that was 275 us behind a read of a *different* file.

## Evidence

Generated valid histories, with unknown outcomes, crashes, shared locks, hedging and watches, raised no alarm on 2,500
seeds. Of 2,500 mutated ones, the models rejected 1,845 and Porcupine 1,079. The comparison found three gaps in the file
model, all fixed: any write of unknown outcome could explain an absent file; a delete whose condition could no longer hold
could too; and an unconditional put could be rejected. It also found two false alarms in the Porcupine specifications:
a discarded hedge reply counted as a second write, and a release was rejected when its grant was known only from a watch.

Deliberate defects in a real cell:

| Defect | Drill | Result |
|---|---|---|
| `read-without-lease` | zombie-primary | P3, 90 violations |
| `read-before-apply` | failover | P3, 29 |
| `skip-deduplication` | retries-mid-crash | P2, 6,514 |
| `reuse-sequencer` | failover | P4, 1,208 |
| `expire-early` | takeover | P5, 16 |
| `skip-fencing` | failover | Missed: the load sends no stale write. That is why `paused-holder` exists: P4, 22. |
| `restart-leases-at-election` | takeover | Failed on `takeover_ms.count` only. The machine was so overloaded that the stall allowance covered the run. |
| `skip-gateway-request-id` | retries-mid-crash | No P2 violation in one run, which the overloaded machine did not complete. |
| `client-deadline-from-receipt` | paused-holder | Missed in one run. It needs a renewal reply that is delayed by the pause. |

## Mistakes

- Takeovers were timed only from `WaitLock` calls sent before the lease ended. Every failover resends that call, so the
  slowest takeovers would have been dropped from `takeover_ms`. The wait now starts at the queued acquire.
- A crashed waiter that had expired behind a healthy holder was blamed when the next waiter was granted much later. Only
  the large generated history had that schedule.
- Each reading goroutine built its own revision frontier. Every file sees most revisions, so the 20-million history peaked
  at 2,315 MB. One shared frontier, together with halving the sort memory to 256 MiB, gave 774 MB at the same CPU time
  (72 s and 70 s). The two changes were not measured separately.

## History format

A record is a bit mask and varints inside an S2 stream, which supplies the checksums and removes the repetition in paths
and revisions: 219 ns and no allocation per write, and 31 bytes per generated record. Compression runs on other
goroutines, so a worker does not wait for the disk.
