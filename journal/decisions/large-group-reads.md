# A large shard group stalls neither Apply nor consensus

**Problem.** With 1,000,000 shards, 20 routers that loaded the shard table delayed a takeover from 32 s to over 183 s. With 200,000 shards, half of the
kills of a primary caused an extra election.

## Reads

Each page of shards, and each count for `status` or a listing of groups, collected the state of every shard of every unresponsive worker in a map. It held the mutex
that `Apply` needs meanwhile, so the entries that would have ended the outage waited for the reads that it had caused.

Entries now maintain each shard's owner in the group's blocks, and a page derives the states of only its own shards. The counts add up each worker's number of shards.
`BenchmarkLargeGroupReads` gives the milliseconds for one page, with 1,000,000 shards on 60,000 workers, in three alternating runs:

| Page | No crash, before | After | A third crashed, before | After |
|---|---|---|---|---|
| Shard table | 2.4-2.8 | 0.6-0.7 | 179-203 | 0.7-1.3 |
| Unserved shards | 4.2-9.2 | 1.8-3.8 | 187-204 | 3.5-5.8 |
| Workers, with the group's counts | 4.8-6.2 | 4.2-6.7 | 187-202 | 4.5-8.3 |

**The counts still visit every worker.** Whether a worker is unresponsive follows from the lease clock, without any entry. Maintaining that would need a timer for each
worker and a call from every renewal. A page of unserved shards also tests each shard's owner until the page is full, which took up to 7 ms with one crashed
worker. A limit on that scan was rejected: the first page could then be empty, and a script that reads only that page would see no outage.

## The planner

A new primary's planner copied the shards into a slice that grew by `append`. For 200,000 shards it allocated 251 MB to keep 49, and each shard held a pointer, so the
collector scanned them all. Preallocating helps only until a resize, so the copy now grows by pages, and has no pointer. The first plan allocates 52 MB, and takes
237-297 ms instead of 372-434.

## A running cell

Three replicas on seven cores had 400,000 shards on 24,000 workers. The primary was killed, and then a third of the workers crashed while 20 routers loaded the table. A probe client wrote throughout. Each binary ran twice, alternately.
The new binary also has the changes of [one-log](one-log.md).

| | `65b3af6` | After |
|---|---|---|
| Until every shard is served again, of which 12 s are the lease | 61.6 s, 76.8 s | 17.7 s, 18.1 s |
| The probe's p99 meanwhile | 4,824 ms, 14,083 ms | 192 ms, 135 ms |
| The probe's p99 around the kill | 163 ms, 184 ms | 29 ms, 17 ms |

No run of either binary had an extra election, so these runs show only the shorter stall. The first assignment took 24-26 s with both; [planner-rounds](planner-rounds.md) shortens it.
