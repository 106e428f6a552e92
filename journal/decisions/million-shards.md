# A million shards on a real cell

**Problem.** [planner-rounds](planner-rounds.md) made the planner fast in a benchmark, and no real cell had run it at full size. The first such run
assigned 3,000 shards a second, and was stopped after 136,000 of 1,000,000.

**Method.** Three replicas without TLS shared six cores. One process on five more ran 60,000 workers on 3,000 clients. A *probe* on its own core
sent 50 reads, writes and acquires a second. The primary was killed and restarted, and then a third of the clients aborted. 5 s later 20 routers,
which shared three of the workers' cores, loaded the shard table and kept following it. In the end each table had to have every owner.

The workers used `Session.JoinGroup` without handlers, except where noted: a million handlers in one process need 13 GB, and its collector made
healthy workers miss their renewals. The machine's other 20 cores were busy, and up to 16% of the time was stolen. Each figure is one run.
The drill `shard-recovery` was written afterwards, to repeat this on several machines.

## Where the time goes

| Phase | Limit | Took | Half; 90%; all shards | The time |
|---|---|---|---|---|
| First assignment | 12 s: 4 for the joins, 3 of start delay, 4.7 of apply | 19.9 s | 14; 18.5; 19.9 s | Until 7 s joins and the start delay. Then a quarter planning, a third apply, and the rest commits |
| A third crash | 12 s of lease, or 8 and 4.3 of apply | 21.6 s; 17.0 without routers | 16; 20; 21.4 s | Preparations from 4 to 15 s, takeovers from 10 s. The slices wait for the backup that has most clients, which used 1.8 of its 2 cores |

The last shards are last because they wait in the same queue. There is no separate tail.

## Changes, in the order in which they were measured

| Change | First assignment, s (probe's p99, ms) | Crash beside routers | What it gains by itself |
|---|---|---|---|
| None | Over 300, by its rate | | |
| A round continues within its term, its heaps hold copies of the priorities, and a worker's assignments share a command | 40.8 (72), with handlers | 35.1 (475) | The first was a bug: a round took over 200 ms to compute, and was then dropped as outdated after one command. Planning takes 3.3 s instead of 9.4 |
| The blocks of a group hold the workers' claims, pages are built outside the mutex, and watches search hashes | 27.0 (63) | 32.9 (431) | A page of owners takes 0.1-0.2 ms instead of 0.4-0.5, and the search for a watch's events a third |
| Prefetches, the [new lock history](lock-history.md), and [larger slices](mass-expiry.md) | 28.7 (57), with 11% steal | 21.9 (379) | An assignment takes 4.7 µs instead of 8, and a takeover 13 instead of 25. In the benchmark the prefetch alone saves 12% of an assignment, and nothing measurable beside its B-tree in a takeover |
| The next command leaves once the primary has applied the previous one | 21.0 (70); 23.4 (61) | 27.7 (428); 26.1 (303) | 5 s of the assignment. The crash lost time, because its slices were now smaller |
| After a mass crash a receiver takes consecutive shards | 19.5 (56) | 20.5 (280) | 6 s: one write and one packet grant several shards |
| Commands of 512, and slices of 6 ms instead of 10 | 19.9 (38) | 21.6 (142) | Half the p99 of the crash, for 1 s |
| The claims in the blocks hold no pointers | 15.8 (28); 17.8 (33); 18.3 (44) | 19.8 (107); 19.4 (98); 22.3 (104) | A cycle of the collector takes about half the CPU. The machine was quieter too, and the store had become faster |

No run had an election besides the one after the kill. The new primary built its copy of the group meanwhile, with a p99 of 21 to 56 ms.
With three more kills during the crash, and without routers, the last version recovered in 17.7 s with a p99 of 41 ms. 15,000 further preparations began just afterwards,
as a few hundred did in other runs, where they moved no shard. Their numbers suggest late renewals of healthy clients, which I have not confirmed.

- **Routers.** A table that took 26 s to load fell behind the retained history, and loaded again. It now applies events between its pages.
- **Counts.** A read of the group held the mutex for 4-5 ms, and now for 0.5-1.2 ms. Moves and preparations are counted as they change, and
  unresponsive workers are found in a dense slice of sessions. A read still visits every failed shard and, while a move is stuck, every revoked one.
- **An idle group** cost the planner 0.047 cores, and now 0.015. It is planned again when the next renewal would be overdue, which is also up to 1 s sooner after a crash.
- **Watches.** 250,000 on 1,000 clients opened in 4.7 s. That needed `--max-watches`: by default two backups stop at 200,000.

## Draining a zone

The preparations took 3 s, and 20,000 shards moved at once, so the limit for a third of the shards is 50 s. Each shard moved once in every run.

| Run | Took | A shard is unserved for: median; p99; maximum, ms | Probe's p99, ms |
|---|---|---|---|
| Drain | 66 s | 50; 290; 977 | 132 |
| Drain, with at most 1,024 revocations in a round, ordered by owner, and commands of 512 | 60 s | 24; 105; 681 | 40 |
| Every worker replaced, 4,000 at a time | 840,000 shards in 133 s, when the run was stopped | | 35 |

All 20,000 preparations of a wave end together, and their releases waited in the cell's queues. The limit of revocations also bounds a replacement,
to about 6,300 shards a second at this size. The drill `zone-loss` passed with 6,000 workers and 60,000 shards, which were served again within 11.4 s.
`shard-migration` replaced 6,000 workers with 120,000 shards in 33 s, and passed.

`shard-fleet --set scenario=placement --set workers=150` failed twice with a planned move of 3 s at p99. Balancing took a shard that was revoked and not yet released from
the worker that had prepared it, so its next owner loaded it after the grant. `65b3af6` has such moves too, but fewer than 1% in one run. Balancing now skips those shards.
On two shared cores the p99 was then 83 and 136 ms, against a limit of 100.

## Not built

- **A planner that keeps its heaps.** A round for 60,000 workers still takes 25 to 40 ms. The planner pauses for as long, so it uses at most half a core without a backlog.
- **One record for each receiver of a takeover.** The claims' records are written on another core, and the applier's time is spread over cache misses and page faults.
- **Contiguous ranges of shards** would make every structure local, but would give one worker all the shards of a hot range.

## On separate machines

`shard-recovery` ran once at full size, before the commands were halved: five 8-core voters, 15 gateways and 54 generators, with TLS. The hosts were contended,
and one voter lost 3.7 cores to steal.

| Figure | Result | Target |
|---|---|---|
| First assignment, with the workers' connections and joins | 29.5 s | 25 s |
| Recovery beside 20 routers | 19.1 s | 20 s |
| p99 of other clients in the two phases | 173 and 258 ms | 50 ms |
| Shards without an owner for longer than the checker's 16 s | 90,130 of 333,268 | None |

No session was lost. The primary changed once, without a detection and in 10 ms, while the workers were leaving after the measurement. The checker then needed 200 s,
because it split each unowned period at every crash.

## What stands in the way

The p99 in the crash is about 100 ms on one machine, and the target is 50. I expected separate machines to cure that, because there one backup applied the log, sent about a million
packets and served the routers on two cores. That was wrong: with 15 gateways the slowest 1% still waited 170 to 200 ms for their own gateway to apply the log.
Every member applies 20 µs for each shard of a crashed worker, and decodes and indexes its five events. The primary paces that work by the voters, and not by the gateways.
Pacing it by them would lower the p99 and lengthen a recovery that already exceeds 16 s, so both need a cheaper takeover.
