# The targets on separate machines

## Questions

One 32-core machine cannot answer these, because its members share their cores with the generator and have no links:

1. How does lockcell compare with tuned etcd on the same machines, under kills, with a slow member, with 1% loss and across regions?
2. Does the reference load from 1,000 machines pass kills, partitions and pauses?
3. Does the cell scale from ten gateways at ten times the rates to twenty at twenty times?
4. What do the last changes to the CPU cost, overload and the lease clock gain at full size, beside `65b3af6` and the floor?

The method is that of [the baseline](baseline-at-scale.md#method), and latencies are in ms. [Performance](../../docs/performance.md) lists the results that this entry does not repeat.
`65b3af6` is that release's server, with a later drill whose client has the release's logic and also samples its timing. The *floor* is a program with the same topology, TLS and fsync, but no state machine and no faults.
The generators' lag at p99 was under 10 ms in the runs of lockcell, except in `fleet-start`, `bursts` and `large-writes`.

**At most 500 machines were available, so the second question is answered for 500.** Five voters and 494 generators ran 20 kills, 20 partitions and 20 pauses in a row, with no violation, failed operation or session in jeopardy.

## Where the time goes

Each load is shown by its median run, except the large fleet, which is shown by its worst.

| Load | p99 | The limit: the floor's p99 on the median generator |
|---|---|---|
| Reference from 240 machines | 36 | 105, in one run in which a serving voter lost 1.1 cores. Its medians were 9 and 11, against lockcell's 8 and 14 |
| Ten times the rates | 221 | 27 in both runs, with each of four machines at one gateway's share of the load |
| Large fleet | 77 | 22, in one run at one gateway's share of the load, with a median of 11 |

The first floor is above the 50 ms at which machines count as too contended. lockcell's runs of 34 and 36 ms were in the minutes before it, with at most 0.17 cores of steal. In its run of 130 ms one voter lost 0.67.

| Write (ms) | Total | Client | Pacing | Retry | Network | Queue | Failover | Quorum | Sync | Apply |
|---|---|---|---|---|---|---|---|---|---|---|
| 240 machines: typical | 14 | 0.3 | 0 | 0 | 2.3 | 2.3 | 0 | 7.2 | 0.8 | 0.7 |
| Slowest 1% | 48 | 1.8 | 0 | 13 | 10 | 5.1 | 0.3 | 14 | 1.2 | 2.7 |
| Ten times: typical | 51 | 0.4 | 0 | 0 | 9.4 | 11 | 0.2 | 20 | | 10 |
| Slowest 1% | 270 | 0.5 | 5.8 | 4.4 | 38 | 37 | 11 | 46 | | **127** |
| Large fleet: typical | 25 | 0.2 | 0 | 0 | 2.7 | 4.4 | 0 | 15 | | 2.0 |
| Slowest 1% | 95 | 1.7 | 0 | 13 | 12 | 8.8 | 2.9 | **43** | | 14 |

| Mean of the machines, in cores | User | Kernel | Steal (most) | Idle | Threads waiting | MB/s received | Disk busy |
|---|---|---|---|---|---|---|---|
| 240 machines: voters | 0.46 | 1.08 | 0.11 (0.17) | 2.34 | 0.28 | 4 | 8% |
| Generators, 1 core | 0.03 | 0.04 | 0.02 (0.28) | 0.93 | 0.02 | 0.1 | 0% |
| Ten times: voters | 0.79 | 0.88 | 0.06 (0.12) | 2.16 | 0.32 | 23 | 12% |
| Gateways | 1.07 | 1.71 | 0.14 (0.29) | 1.03 | **1.78** | 24 | 6% |
| 12 generators, 8 cores | 1.49 | 2.00 | 0.48 (1.42) | 3.93 | 0.96 | 11 | 0% |
| Large fleet: voters, 8 cores | 0.66 | 0.85 | 0.39 (1.42) | 6.03 | 0.04 | 14 | 14% |
| Gateways | 0.70 | 1.28 | 0.13 (0.94) | 1.87 | 0.53 | 14 | 10% |
| 49 generators | 0.37 | 0.69 | 0.26 (1.64) | 2.68 | 0.18 | 2 | 0% |

| Half; 90%; the last generator | Preload (s) | Set-up (s) | Load (s) | p99 (ms) |
|---|---|---|---|---|
| 240 machines | 24.4; 25.8; 26.3 | 2.2; 2.5; 2.7 | 65.2; 65.4; 65.6 | 30; 33; 105 |
| Ten times | 22.8; 22.9; 22.9 | 1.6; 1.7; 1.8 | 65.6; 65.6; 65.6 | 220; 222; 233 |
| Large fleet | 254; 275; 276 | 9.4; 9.7; 10.3 | 65.5; 65.5; 65.5 | 64; 78; 109 |

The generators with the highest lag had 43, 16 and 22 ms of it at p99, which may explain the last ones.

## What the last changes gain

**At ten times the rates, nothing measurable.** `035d1401` and the commit with [the cheaper gateway](../decisions/gateway-cpu.md) alternated on one group with 56 generators, 200,000 files and 8 kills.
The older had 321 and 292, and the newer 430 and 306, all with 19 cores. The final 221 is therefore no regression from [the earlier 157](tree-at-scale.md#with-early-hedges-and-file-history), whose machines needed only 16-17 cores for that load.
With 20 generators the same group had 274, because the tunnel's cost grows with the number of remote machines.

The large fleet's 66 against the earlier 163 also comes from other machines, whose gateways lost a quarter as much to steal.
**`65b3af6` did not collapse on these machines.** It had 1,292 at ten times the rates, and 231 with 100,000 workers and 200,000 files. The groups on which it collapsed had much more steal.

In `regions`, no run violated P5 after the fix of known-3. The three runs in the manual had both near voters serving. Before that change, idle machines had 145 without faults, 140 under kills and 251 with a silent primary.
Those were other machines, so the cost under faults is uncertain. With an MTU of 1,500 and 200,000 files, one group had 104 without faults and 169 under kills.
Another had 586 with a silent primary, and 450 under kills with `--master-lease 200ms`. Its medians were 47-49 instead of 31-37, and we did not find out why.

## The loss of a zone

After the loss three voters remain, so every commit waits for the slowest. All runs had 200,000 files, and none lost a session. P5 allows about 16 s, plus the time for which the cell stalled.
The last four runs alternated, to test whether the planner's last changes had caused the first two results. They had not.

| Commit | p99 | Last shard served after (s) | Violations of P5 | The remaining voters |
|---|---|---|---|---|
| `f0ddd0d6` | 3,506 | 20.5 | 10 | The primary's disk stalled, and it stepped down |
| `f0ddd0d6` | 8,372 | 22.7 | 183,776 | One lost 4.3 of its 8 cores, and was replaced for the later runs |
| `035d1401` | 1,056 | 17.3 | 10 | At most 0.2 cores of steal |
| `f0ddd0d6` | 883 | 16.6 | 3 | 1.0 |
| `035d1401` | 2,241 | 16.6 | 0 | 0.3 |
| `f0ddd0d6` | 1,502 | 18.9 | 2,174 | 0.5 |

All violations that we read are late takeovers. No run had a shard with two owners.

## etcd

Each scenario ran with `serve.route=follower` and `leader`, and the manual shows the route with the lower median. The other route had medians of 266 (kills), 341 and 216 (loss), 786 and 272 (regions) and 91 (slow backup).
Across regions etcd had 38-40 elections for 20 kills. Election timeouts of 150 and 200 ms instead of 100 did not reduce those, and gave 562-913 on two groups, against 516 and 738.
Without faults, its worst run had a median of 180, probably with the leader in the far region. Two runs of etcd had a generator lag of 13-15 ms, both on routes that the manual does not show.

## What stands in the way

| Target | Obstacle | Evidence |
|---|---|---|
| Ten times the rates | A gateway's machine is three quarters busy, half of it for the tunnel. The floor alone needs two of its four cores, and a gateway also receives and applies the whole log | 1.8 threads wait for a core, and the slowest 1% wait 127 ms for their applier. Three slower machines shed two thirds of their requests to the others. The kills add nothing: the p99 is 175-195 just after one and 160-180 before the next |
| Twenty times the rates | The log has 34-39 MB/s of mostly incompressible contents, and a busy machine's tunnel sends about 150 | The relays sent 120-145 MB/s. The cell completed 344,000 of 410,000 operations a second, and lost no session. An applier needed only 0.3 cores |
| Large fleet | The typical write already takes half of the 50 ms, 15 ms of it on its way through the tree and the quorum | The best run had 58 with at most 0.44 cores of steal. A tree without relays gained nothing |
| The same with a silent primary | The silence timeout is 60 ms, and the backlog then needs about 150 ms | The median outage of the silent and paused primaries was 75 ms |
| The same with pauses | Two of twenty pauses had a p99 of 2 s, and two more of about 1 s. Two voters were paused then, and a third had resumed 2 s before. We infer that the commits waited for its catch-up | The slowest 1% of the writes waited 1,091 ms in their gateway's queue |
| Three regions | Only two voters are near the clients, and a read needs a round trip of 20 ms to a third | The median is 34, and the slowest 1% spend 35 ms in the network and the queue of a voter with 3,000 clients |
| Four times the rates | Three voters carry all clients, because the other two take turns as the primary | [Earlier runs](tree-at-scale.md#what-stands-in-the-way) |
| Eight new gateways | The 16 existing ones carry half as many clients again, and also send the snapshots | The slowest 1% of the writes wait 231 ms for the quorum. We did not isolate the cause |
| A million shards, and mass expiry | Every member applies every takeover, and P5 leaves no time to pace them | [Mass takeover](../decisions/mass-takeover.md) |
| Overload | See [the overload limits](overload-limits.md) | |
| Half of etcd's p99 without faults | With a slow backup, etcd's clients that use only the leader avoid it too. Across regions both need the same round trip | The medians were 6-10 against 8-13, and 26-31 against 37-43 with a near leader |
