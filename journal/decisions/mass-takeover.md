# A mass takeover on the gateways

**Problem.** In `zone-loss` on separate machines, 327,000 shards and 83,000 sessions moved beside 70,000 requests a second. The p99 was 6,738 ms, and 44,085 takeovers
were later than P5 allows ([tree-at-scale](../measurements/tree-at-scale.md)). Each 4-core gateway had 1.5 idle cores before the loss, and spent 0.8 more in user code for 16 s, or about 40 µs for each shard.
Once the appliers were behind, the gateways shed clients, whose watches resumed elsewhere, and the primary withdrew the credit.

**Method.** A *replay* applies a recorded log to a data directory and passes its events to a gateway's watch history. The log has 1,000,000 shards on 50,000 workers, of which a third crash with
renewals that are spread over 4 s. A *slow drill* has three voters, three gateways that run for 4 of every 10 ms, 300,000 shards on 15,000 workers and 4,400 requests a second, on 12 cores.
Other programs kept the machine busy.

## What a shard costs

These are µs of CPU for each moved shard, as the median of three alternating replays. The limit counts 100 ns for each record that misses the cache, and 5 ns for each flushed byte.

| Work of every member | Before | After | Limit | What the limit counts |
|---|---|---|---|---|
| Apply the preparation | 3.8 | 3.4 | 1.0 | Ten records: lock, path, index, two claims, two sessions, two workers, block |
| Apply the worker's report | 1.5 | 1.4 | 0.3 | The block, and a share of the session and its result |
| Apply the expiry | 5.5 | 4.5 | 1.3 | The same ten, and the lock history |
| Publish five events | 2.5 | 1.0 | 0.3 | A hash and a lookup each |
| Flush, clean and collect | 8.1 | 5.0 | 2.0 | 400 bytes |
| All | 21.7 | 15.4 | 4.9 | |
| Allocated bytes | 3,190 | 1,460 | | |
| A first assignment, in all | 6.0 | 3.7 | 1.5 | |

The replay has no sockets and no resumed watches, and its log is from the new planner. Those parts were about half of a real gateway's cost, and the first two changes below remove most of them.

## Changes

| Change | What it gains by itself |
|---|---|
| **Survivors get their shards in runs.** A receiver took shards up to its share, but the share grew by one at a time while the crash became known over 4 s. It is now estimated from the overdue renewals, and workers that have renewed since the crash come first | In `TestMassCrashWithSpreadRenewalsNeedsFewMessages`, 8,000 shards need 4,592 messages instead of 17,595, and no preparation goes to a crashed worker instead of 1,630. A drill had 27,000 reports for 100,000 shards instead of 50,000 |
| **Events stay encoded until a watch matches them,** and format 6 stores differences and shared directories | About 4.5 µs of the replay, and half of its allocations. The history in memory held 76,000 events, under 1 s of a takeover, so a gateway read up to 700,000 events a second back from its store for the watches that moved to it. It now holds about 500,000, and in the slow drill no gateway reads any back. The progress notifications that follow the bytes of events are rarer in the same proportion as the bytes |
| A worker is removed without a lookup, and its path is formatted once for a run | About 0.6 µs |
| The flush sorts its keys by radix | 1.0 µs |
| **Bulk work pauses for the clients' mean apply lag** | See below |
| A second slice can follow an unapplied one after 12 ms, and the planner's commands grow with their round trip | Not measured alone. With a commit of 20 ms, one slice of 850 shards or one command of 512 at a time cannot exceed 25,000 to 33,000 shards a second |

## Pacing

Each member reports by how much the wait of its oldest unapplied entry exceeds 10 ms, up to 40 ms, times its connections. The sum travels up the tree with the other loads, at once if it changes by 5 ms.
The primary pauses for the mean before each slice of expiries and each command of a planner with a backlog. That replaces the wait for the slowest backup.

The simulation chose the gain. Its six gateways need three times as long as the voters for an expiry, and their share of the work takes 1.65 s:

| Pause | The primary finishes after, s | p99 in each 250 ms, ms |
|---|---|---|
| None, as before | 1 | 145, 379, 556, 719, and the gateways are still behind |
| A third of the lag | 2 | 135-200 |
| Half of it | 2 | 116-144 |
| **All of it**, up to 50 ms | 2 | 81-107 |
| Twice, up to 50 ms | 2 | 70-86 |

With the limit of 40 ms, a few gateways that cannot keep up add only their part of it. With one slow backup and no gateways, the
worst p99 was 161 ms before and 132-135 after, until that backup had shed its clients. A slow backup without clients now delays no slice. Once it is 400 ms behind it counts as lagging, and
loses the next election to the majority, for which every third slice still waits.

Rejected without building them:

- **A window of unapplied slices** adapts by itself, but its size must follow the round trip through the tree, and every member would acknowledge every slice.
- **The median of the shedding delays** is 700 ms old by design, and a takeover lasts about 4 s.
- **No weight for a member that sheds.** When all gateways slow down together, all of them shed until the median has followed, and nothing would be paced.

## The first run on separate machines broke P5

With the changes above, the slow drill had a p99 of 251 ms in one run, against 649 and 476 before. Five 8-core voters and 24 gateways then ran both drills once, on contended hosts:

| Drill | p99, ms | Last takeover, s | Violations of P5 |
|---|---|---|---|
| `zone-loss` | 1,983, from 6,738 | 23.6, from 25.7 | 159,875, from 44,085. No session was lost |
| `shard-recovery` | 93 in the first assignment and 107 in the recovery, from 251 and 584 | 19.5, from 14.6 | 99,461, from none |

I had expected the limit of 40 ms to keep P5. In both runs the preparations were in time, but the expiry moved only 30,000 shards a second, while a gateway's applier used half of a core.
The primary lost 1 to 2.6 of its cores to steal. It sizes the slices by its wall time, so its stalls probably kept them at one or two budgets, and each also waited for a slow commit and the pause.

The lateness of the oldest expired session now overrides all of that. The slices get at least 250 budgets a second for each second of lateness, up to 32 in one slice, and the pause shrinks to nothing at 2 s.
A third of a million shards expire at about 490 budgets a second for 4 s, so the last are 1.9 s late by calculation. In the scenario "mass expiry with slow voters", two thirds of the locks were still held after 14 s,
and now none is. With no pause from 1 s on, the scenario with slow gateways had a p99 of 162 ms instead of 95.

A limit of 1,024 preparations in a command would shorten the longest entry of a slow gateway, which was 69 ms. It was dropped, because the preparations would then be late at the same pause.

## The second run

Both drills ran once more with that change. **These hosts had much less steal, so the rows do not compare with the first run.**

| Drill | p99, ms | Last takeover, s | Other results |
|---|---|---|---|
| `zone-loss` | 802, against a target of 250 | 15.6, and 14.5 at p99 | No violation, and no session lost or in jeopardy. The generators lagged by 9.6 ms at p99 |
| `shard-recovery` | 55 and 78, against 50 | 12.2 | The first assignment took 17.8 s. No violation and no election |

The slowest 1% of the reads of `zone-loss` waited 692 of 904 ms for their applier, and P5's limit is 16 s, so no time is left to trade for latency. Only a cheaper takeover or more CPU can gain both.
In the first run one gateway spent 19.7 s of CPU in 12 s: 6.1 in apply, 5.1 on sockets, 3.0 in the flush and 0.9 on the handshakes of clients that had lost a gateway.

**The override costs `mass-expiry` latency.** A budget of small sessions takes about three times as long as one of shards, so the least rate fills the appliers. These are single runs of five voters on 12 busy cores,
whose generators lagged by 18 to 78 ms:

| Version | First to last takeover, s after the crash | Bystanders' p99, ms |
|---|---|---|
| Before this entry | 9.6-13.8; 11.1-15.2 | 70; 75 |
| With the pause alone | 10.7-14.4 | 91 |
| With the override | 9.8-11.9; 10.2-12.4 | 138; 179. The load's own p99 was 403 and 487, against 87 before |
| The same from 0.75 s of lateness on, counting at most 40 ms between slices | 10.7-14.2; 8.5-11.9 | 260; 234, on a machine that was busier still. Not kept |

**It also costs latency while very large sessions end,** which counts as lateness even if the client closed them. In `test/limits`, the longest unrelated call was 643-772 ms beside the expiry of 24 full sessions,
against 60-96 ms before this release. Beside the close of one with 1,000 watches it was 363-561 ms, against 74-83. Closing 24 such sessions takes 10 s instead of 33-37.
A limit of 48 ms on the primary's time for a late slice gave 365 and 284 ms in one run each. It was not kept, because it gains only half, and its effect on P5 in `zone-loss` was not measured.

The least rate should follow the backlog's remaining work, so that a backlog that would end in time keeps the normal pace. The state does not count that work yet.

## The sessions that were lost while the workers stopped

All 14 were on one generator, which lost 1.9 of its 4 cores to steal and needed 54 s to close its workers, against 7 s for the others. The cell was then nearly idle. Its last 26 workers inherited the group, up to 32,768
shards each, and one process ran their handlers. Here, with 600,000 shards and one of 13 worker processes on 12-50% of two cores, that process grew to 4.4 GB, needed 115 s, and lost 395 sessions.

That is an effect of the emulation: that process had up to 600,000 handlers and 460 clients for each core that it got, and a real worker has at most 32,768 and one. Eight workers with 25,000
shards each, in two processes that shared two cores with their cell, started and closed with no session in jeopardy.

The drill now limits each worker to four shares before they close. The same run then took 21 s and lost no session. 77 were still in jeopardy, 4 s after the 7 s in which that process had a quarter of a core.
A real fleet has the same remedy, `WithMaxShardsPerWorker`.

My first guess was that renewals waited behind closes in the cell. They did not in that run, but they could have: the window of a gateway's releases counted requests, so it admitted 25,000 shards, and
24 gateways could put seconds of work in front of a renewal. It now counts shards, and admits about 1,000.

## The primary role, and watches

All eight transfers of the role in the two runs of each drill before that one left a voter with a `cpu_slowdown` of 1.7 to 2.5, which is the rule of [primary-placement](primary-placement.md) for steal. Two were during a takeover.
No local run had one.

250,000 watches on 1,000 clients and five voters opened in 1.2, 1.2 and 1.3 s on 12 cores. On two shared cores they took 10 s to over 50 s, probably because their 50,000 progress notifications a second fill those.

## Not built

- **One record for each receiver.** A shard has three keys, which two flushes sort and write. Storing the preparation in the waiter's claim would save about 2 µs of the flush, and none of the applier.
  A record for a block of shards would be rewritten for each of them, because a worker's shards are far apart.
- **An estimate of the whole crash from its first 2 s** would halve the messages again. It overestimates the crash of one process with many workers, whose shards would then move twice.

[takeover-cache-misses](takeover-cache-misses.md) has the later tuning, and the concurrent pages of a router.
