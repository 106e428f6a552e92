# Why planned moves left shards unowned

**Problem.** On virtual machines, `shard-fleet` left a shard unowned for 367 ms at p99 in a planned move, against a target of 100 ms. With
200,000 shards it was 71 s. One 32-core machine reproduced both.

## Finding the causes

We grouped the moves that took over 100 ms by the time since the last kill and by the age of the next owner.

The first guess was the delay with which a client moves its watches after a failover. That was wrong, and the pool is unchanged. Almost no
slow move was near a kill. They began 1.3-2.0 s after it, when the killed replica had restarted and was catching up, and their next owner
was 30-100 ms old. A new worker that dials such a replica can join at once, because the gateway relays the request. Its watch needs that
replica's own state. The newest worker is also the one that gets the next drained shards.

| Cause | Change | Test on virtual time or a count, before the change |
|---|---|---|
| A worker got shards before its watch was open | The Go and Python workers open the watch first, then join, then read | 910 ms unowned behind a watch that takes 1 s |
| The first release went alone, and the others waited for its response | Releases that begin within 1 ms share a request | 40 ms at a round trip of 20 ms |
| A draining worker released after 1 s without a revocation | It serves until the revocation, or the end of its lease or of the context of `Drain` | Unowned until the next plan |
| The planner reread 64 shards for each changed one, because a worker's shards are scattered | A version for each shard | 1,984 lookups for 40 moves |
| 256 assignments for each write latency are 11,000 a second | 1,024 for each command. A shrink revokes by worker, so that each sends one release | |

The third cause was metastable. Shards that were released without a successor had priority in the planner, so the leaving workers waited
longer, and released theirs too. The priority is right once no worker does that, and is unchanged.

## Results

Three alternating runs of each commit, with `--set files=100000`. `be5e23c` has the first four changes, which were not timed separately.

| Shards | Figure | `d365690` | `be5e23c` |
|---|---|---|---|
| 20,000 | Planned move, median | 27-28 ms | 15-16 ms |
| | p99 | 203, 290, 518 ms | 23, 25, 27 ms |
| | p99 of requests | 22, 22, 29 ms | 22, 23, 25 ms |
| 200,000 | Planned move, median | 80-200 ms | 18-19 ms |
| | p99 | 27, 28, 51 s | 32, 34, 37 ms |
| | p99 of requests | 27, 29, 107 ms | 28, 29, 31 ms |
| | Until 200,000 new shards have owners | 18.0-19.3 s | 17.3-17.8 s |

The last row still exceeded the checker's bound, which led to the fifth change. With it (`02cdccc`, `--set resize_faults=7`), new shards
had owners after 8.5-8.8 s, against 17.6-20.6 s for `d365690` beside it, and all three runs passed. The larger bursts have a cost: the p99 of a
planned move rose to 49-51 ms, and that of requests to 46-53 ms (56-64 ms during the doubling, from 25-28 ms). Both are within the
targets. The two commits also differ in unrelated changes. Neither has been measured on separate machines.

## What the timer had hidden

Without it, a drain ends only if the planner revokes. It did not while the disks were full, because it proposed successors that the state
machine refused. A leaving successor also stayed queued behind a stuck owner to which the shard was pinned. Python's worker, which never
had the timer, was exposed to both.

Python still sends releases one request at a time, so most shards of its drain wait for two round trips.

## Work for each entry

An entry can hold thousands of commands, so a bound for each command was not enough.

| Command | Work | Bound |
|---|---|---|
| Delete | 5,120 records for each of 4,096 groups | All groups together have 16,384 cordons and pins |
| Join | A scan of up to 32,768 claims, which a refused join can repeat | A session with over 1,024 claims cannot join |
| Create, grow | 15,625 blocks, which a later command can discard | Blocks are reserved at the end of the entry |

Rejected without being built: refusing a command once the entry's budget is spent, because a resent copy could take effect after its client was told
that it had not; and deletion in steps, which needs a stored state for a half-deleted group.
