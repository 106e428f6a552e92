# Where the primary is

## Problem

The voter with the fewest clients won each election, and only a disk that needed 250 ms for a sync started a transfer. A primary with 25% packet loss, a round trip of 100 ms
or a twentieth of its CPU kept its role, because the silence timeout adapts to such faults. Under repeated kills, a voter that had lost half of its CPU to steal won every
second election. Across regions, the restarted voter won wherever it was.

## What to measure

The question is counterfactual: how fast would a voter be that is not the primary now?

| Option | Decision |
|---|---|
| The primary's own commit latency against a threshold | Rejected unbuilt. It cannot tell a slow primary from a slow cell, and names no successor |
| The heartbeats' round trips | Rejected unbuilt. They cover only the primary's links, and a slow primary looks like four slow backups |
| Steal and run-queue times from the kernel | They miss links and stopped processes. Steal was added later, beside the probes |
| **Probes between all voters, through the consensus loop** | Chosen. One number covers the scheduler, the kernel, the link and retransmissions |

A probe echoes the time of the peer's probe, so it needs no reply. It leaves in a round that happens anyway. Five voters send 200 probes a second in all, of which those
between the primary and a backup can share a frame. A voter keeps eight samples of each link. The least is the distance. The second highest is the speed: a voter that runs half of the time
has a slow sample four times in ten, and one stall gives only one.

The estimate is the slower of the voter's own sync and the quorum's round trip and sync, plus the mean distance to the voters, weighted by their connections, plus the jitter that most of its links have.
Each voter computes its own, and counts the voters that are much faster. That count is one number in its status, so all voters derive the same order, and an election needs no further message.

"Twice as fast and 10 ms faster" does not separate two regions that are 20 ms apart: 21 ms and the disk against 40 ms and the disk. The propagation has little noise, so two thirds of it suffice for a transfer.
Any lower factor would move the primary of three equidistant voters to whichever backup has half of the clients, which then leave it.

That rule first applied to elections too. The two voters beside the clients then took turns as the primary, and each kill cost every client a connection, which it replaces only after seconds.
The drill `regions` with 600 workers had a p99 of 609 ms under kills, most of it in retries, on a machine that was short of CPU. Elections now need the full factor of two, and the weaker rule waits until a primary has served for 5 s.

## What went wrong

- **The role makes a voter slow.** The first version moved the primary in all four overload scenarios of the simulation, because the log filled the primary's link. The budget of the log says when that
  is so, and slow links then count only after a minute. Stalls and the disk count at once.
- Weighting that evidence by a thirtieth was not enough: the slow samples outlast the backlog by 0.8 s, and the sum reached 2 s. It now has its own counter.
- After the overload, a backup's catch-up kept 8 ms of queue on the primary's link, and that started a transfer. A catch-up now counts like a backlog, and so do large writes
  that are in flight half of the time.
- **The backoff first travelled in the heartbeats.** The transfer overtook them, and a cell whose every primary was slow changed it up to 11 times in 30 s. The backoff is now in the message that starts the transfer.
  A crash or a planned stop thus resets it, which is what a rolling restart needs.
- Probes every 100 ms raised an idle backup's CPU by up to 13% in the simulation, so an idle cell probes every 800 ms. Two short stalls then stay in the samples
  for six seconds, and would start a transfer. A primary that finds a better voter therefore ends the idle mode first.
- A flood of connections made the primary slow. After the transfer, the same flood slowed the lease clock, as it may after any election. A primary with such a backlog now keeps its role.
- The path to the clients first included each link's own jitter. A backup with half of its CPU and half of the clients then moved the primary in one of 40 seeds, by noise alone.
- With all links equally lossy, the least of eight samples is noisy too, and moved the primary in one of 40 seeds. The gain must now show in the latency as well.
- An election waits 5 ms and half a round trip for absent voters. Skipping that wait for a distant one should have saved 15 ms across regions. It did for a paused primary (177 to 166 ms), but the p99 under kills
  rose from 88 to 249 ms. We did not find out why, and kept the wait.
- On separate machines, a voter that lost 2.6 of 8 cores to steal won 5 of 20 elections. Twice it transferred the role (18 against 8 ms, and 24 against 8), seemed fast enough as an idle backup, and won again.
  Such a transfer now marks its sender as slow for a minute, and the estimate breaks the tie between voters without clients.
- **We expected the probes to reveal steal, and they often do not.** At ten times the rates, a voter that lost 2.1 of 4 cores logged almost no stall, and won 2 of 20 elections because its children had left it.
  Those two periods had a p99 of 2,500 and 960 ms, against 150-400. Each voter now reads its machine's steal, and divides it by the work plus half a core. In four runs on separate machines, the worst
  voter's work took 1.7-2.8 times as long as the best one's, and the second worst's at most 1.4 times, so the limit is 1.6.
- A primary that stalls for 150 ms of every 467 ms now transfers its role. The tests that such stalls cause no election give it the highest priority.
- A primary in the third region first transferred its role to the second, whose voters had fewer clients. The backoff then delayed the second transfer by 34 s, so a nearer successor now comes first.

## A new primary's congestion windows

Across regions, the first commit of a restarted voter took 58 ms instead of one round trip of 20. Its connections to the other backups had carried only probes. The resent commands then filled TCP's initial window,
and the acknowledgements waited behind them. No socket option sets that window, so distant backups pad their first four probes on each connection, with 240 KiB in all. The first commit then took 23 ms, and the p99 under kills fell from 224 to 124 ms
(one run each of `regions` with 1,500 workers). On three cores that were short of CPU, the first commit fell from 60 to 32 ms.

## Checksums

The choice of a checksum's witness needed no distance. A replica that waits for 4 ms asks all voters, and keeps the first that answers.

## Results

Five voters in network namespaces on three busy cores, with four clients that write in a closed loop. Each row is one run, and had one transfer.

| Fault of the primary | Writes in 20 s: before; the first 20 s; the next 20 s | p99 (ms): before; in the next 20 s |
|---|---|---|
| A round trip of 100 ms | 2,390; 2,065; 2,334 | 40; 41 |
| 25% packet loss | 2,369; 1,808; 2,316 | 38; 39 |
| Stopped for 95 of every 100 ms | 2,394; 1,717; 2,276 | 38; 42 |

Three regions in the simulation, with round trips of 20, 70 and 70 ms, and 150 clients with zone labels that stand for 6,000 (`BenchmarkRegions`). The table has the p99 of five seeds, in ms.

| Fault every 3 s | Without a master lease | With one of 50 ms |
|---|---|---|
| None | 28 | 28-29 |
| Kill | 71-140; 151 in one of nine further seeds | 81-103 |
| Pause | 174-191 | 196-239 |

Real processes in network namespaces, with an MTU of 1,500, BBR and no master lease. Each figure is the worst class's p99 of one run, in ms.

| Drill | Workers; cores | Result | Target |
|---|---|---|---|
| `regions`, no faults | 1,500; 12 | 80; reads 30. The median write took 27 | 55 |
| The same with CUBIC on the members' connections | 1,500; 12 | 34 | 55 |
| `regions`, kills | 1,500; 12 | 124 | 150 |
| The same with CUBIC | 1,500; 12 | 180; the first commit took 47 | 150 |
| `regions`, kills | 6,000; 12 | 226, with a generator lag of 41 | 150 |
| `regions`, silent | 1,500; 12 | 236 | 250 |
| `slow-member`, half of the primary's CPU | 6,000; 12, busy | 143 before, 125 after; one transfer after 2.9 s | Twice |
| `slow-member`, 20 ms of delay | 600; 3, busy | 63 before, 119 after; one transfer | Twice |
| `slow-member`, 5% loss | 600; 3, busy | 57 before, 93 after; no transfer | Twice |
| `slow-member`, 20 syncs a second | 600; 3, busy | 66 before, 46 after; one transfer | Twice |

Without faults, BBR delayed over 1% of the writes by up to 170 ms, and no read. That fits its probe of the round trip, which limits a connection to four packets for 200 ms of every 10 s, but we did not trace it.
CUBIC was slower under kills, probably because it closes the window of a quiet connection again; `tcp_slow_start_after_idle` was on. Neither met both targets, so the members select neither.

The figures of `slow-member` are those of all operations. On a busy machine they show that the role moves, and little about the latency.

## Later runs

These had 2,000 workers on six cores, and `slow-member` measured for 8 s. Each figure is the p99 of all operations in one run, in ms.

| Drill | Result |
|---|---|
| `packet-loss`: no faults; 8 kills | 46; 47 |
| A backup with half of its CPU; 5% loss; 20 ms of delay | 10 to 11; 11 to 12; 13 to 19 |
| A gateway with half of its CPU | 39 to 28 |
| The primary with half of its CPU | 14 to 12 |
| The primary with 5% loss | **14 to 91** |

In the last run the transfer came after 6.6 s, because ten probes a second often miss a loss of 5%. Some of the successor's clients then moved to the former primary, which had had no load with which to
measure its delay. It now sheds all clients at the transfer. In the simulator, with half of the CPU, that lowered the p99 of the following second from 44-51 ms to 13.

Two further runs had no transfer at all in 13 s. **Each voter now reads the kernel's retransmissions** on its peer connections, without the worst one and without those that the peer has reported as duplicates.
The transfer then came after about 3.5 s in three runs, whose p99 went from 13 to 34, 22 to 34, and 63 to 63. The first still missed the drill's factor of two. A loss of 5% at one backup, and of 2% or 5% everywhere, caused no transfer.

With steal on all machines, the role moved twice in 25 s, once to a voter with a higher latency. Steal alone now starts a transfer only from a ratio of 1.9, and still decides elections from 1.6.
