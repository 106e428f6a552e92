# The tree on separate machines

## Questions

On one machine the members share their cores with the generator, and have no links and no steal. Only separate machines can answer these:

1. At ten times the rates, is the tree with pacing and the budget slower than `65b3af6` when the two alternate?
2. What does each later change gain there: shedding, cheaper apply, balanced parents, fewer packets?
3. Does a fleet of 100,000 workers keep its sessions with the new dial scheduler?
4. What is the p99 of the reference load from 240 machines?
5. The tail is no longer at the kills, but at stalls of single gateways. What do early hedges, a tree without relays and shorter polls gain, and what does their load cost?
6. Do the changes to mass takeovers, overload and the clients' placement hold at full size?

The method is that of [the baseline](baseline-at-scale.md#method). Latencies are in ms, and a run's p99 is that of its worst class. Compare only rows of one group of machines.

## Ten times the rates, first group of machines

The group had five voters and ten gateways with 4 cores, and thirteen generators with 8. The hosts stole 0.1-2.4 cores from single gateways, and up to 4.9 from generators.
**The floor had a p99 of 88-116 at one gateway's load, so these machines cannot show the target of 100.** The generator's lag at p99 was under 9 ms on half of the machines, and up to 68 ms on the worst.

| Version, in the order of the runs | Faults | Files | Median; p99 | The slowest 1% of reads wait for |
|---|---|---|---|---|
| `869b462c` with shedding | 20 kills | 1,000,000 | 186; 2,861 | Pacing and credit, 3,126 of 3,644 |
| `869b462c` | 20 kills | 1,000,000 | 170; 2,185 | The same, 2,438 of 2,950 |
| `65b3af6` | 20 kills | 1,000,000 | 27,869; 59,965 | The same, 60,444 of 61,012 |
| Shedding and the new lock history, five runs with different schedulers | None | 200,000-300,000 | 64-147; 2,031, 426, 443, 744, 297 | Apply, 137-257 in the last four |
| `be1941ec` | 8 kills | 200,000 | 90; 554 and 56; 320 | Apply, 256 and 337 |
| The same with shedding during stalls of the applier | 8 kills | 200,000 | 96; 772 and 58; 494 | Pacing in the first, and a starved generator in the second. Apply, 228 and 134 |

The tree is therefore not slower than `65b3af6`. Shedding by itself gained nothing, because all ten gateways were saturated, and moving clients only changed which ones were worst.

**Where a gateway's time went.** A system-wide profile of one gateway before the new lock history had these shares of its four cores: client sockets and reads 17%, apply 13%, flush 9.5%, the node's loop 7%,
the machine's tunnel 23%, and idle 26%. An execution trace showed why a read took 170 ms with an idle core. The applier ran for 70-95% of the wall time, because its thread waited for a core and lost time to steal,
and it reported a backlog only after its last entry, up to 50 ms later. The two socket loops waited for one of Go's four processors for about half of the time.

We tried these on every other gateway within one run, because runs differ more than the changes do. The differences between machines were larger than all of them.

| Attempt | Result |
|---|---|
| `GOMAXPROCS=8` on four cores, with a report after each 64 KiB of applied entries | A median of 143 against 200 in one run, and 103 against 75 in the next. The wait moves from Go's scheduler to the kernel's. Only the reports were kept |
| The flush on a thread with the lowest priority | No difference |
| One socket loop instead of two | About 0.1 cores less, and no lower latency |
| A poll every 6 ms instead of 2 | No difference |
| Transparent huge pages for the whole heap | 5-15% less CPU on three of the four gateways with a steady load. The machines' default, `madvise`, leaves Go's heap without them |

Three gateways that lost 1-2 cores to steal shed nearly all clients, and still needed all their CPU for the log. The other seven then carried 29,000 requests a second each.

## The reference load from 240 machines

The voters were the five of ten 4-core machines with the least steal before the runs. The floor's p99 on the median generator was 66 at the reference load, and 34 a minute later at 4/3 and at twice that load, so it followed the steal.

| Version, in the order of the runs | Median; p99 | p99 of half; 90%; the last machine | Steal of the five voters, in cores | The slowest 1% of writes wait for |
|---|---|---|---|---|
| `4e33b899`: shedding and the new pacing, 200,000 files | 12; **73** | | 0.03-1.2 | The quorum, 46 of 111 |
| `5e8db32b`: also the dial scheduler | 14; **96** | 70; 100; 506 | 0.1-1.2 | The quorum 53, the network 45 and the client 23, of 132 |
| The same | 20; **536** | | 0.3-1.1, and 1.2-2.5 on three at a time | The quorum, 538 of 702 |
| `65b3af6` | 31; 2,080 | | 0.1-1.4 | Pacing, 1,789 of 2,100 |

All four runs passed their 20 kills. The generators' lag at p99 was 3 ms on half of the machines and 15-23 on 90%, because single ones lost half of their core. The limit is about 34-66 ms, which is the floor.

| The run with 96 ms | User | Kernel | Steal | Idle | Threads waiting | MB/s | Disk busy |
|---|---|---|---|---|---|---|---|
| The three voters with clients | 0.5 | 1.4 | 0.2 | 1.9 | 0.4 | 6 | 8% |
| The two that alternate as the primary | 0.3 | 0.7 | 0.3-1.2 | 1.8-2.8 | 0.2 | 2.6 | 8-17% |
| Generators, 1 core | 0.04 | 0.09 | 0.10 | 0.80 | 0.05 | 0.1 | 0% |

Its phases ended for half, 90% and all machines after 24.2, 25.3 and 25.6 s (preload), 2.7, 3.0 and 3.6 s (set-up), and 65.2, 65.4 and 65.8 s (load). The last machines were those with the most steal.

In the run with 536 ms, one serving voter lost 2.5 cores and shed all its clients. Their standby connections were on the other two serving voters, so those carried half of the fleet each. When one of them lost 1.7 cores too,
the p99 was 250-990 ms for four seconds. The two voters without clients were idle and healthy at that time, but shedding causes no dial.

## The large fleet

The group had five voters with 8 cores, 24 of 28 gateways with 4, and 54 generators with 4. All runs had 100,000 workers, 200,000 sessions and three zones, and **none lost a session or put one in jeopardy under kills.**
Before, every run of that size had lost 38,000 or more. The generators' lag at p99 was 7-8 ms in the two runs with 20 kills. We did not run the floor on this group; on an earlier one it had 52.

| Version | Files | Kills | Median; p99 | p99 of half; 90%; the last machine | Outage: median; maximum |
|---|---|---|---|---|---|
| `9595ab36` | 500,000 | 20 | 40; 293 | 255; 360; 387 | 19; 47 |
| The same without relays | 200,000 | 10 | 34; 204 | | 33; 37 |
| `9595ab36` | 200,000 | 10 | 33; 165 | | 25; 50 |
| The same without relays | 200,000 | 10 | 23; 134 | | 22; 31 |
| `7d346d75` | **10,000,000** | 20 | 46; **250** | 245; 255; 301 | 26; 52 |

Without relays, all gateways are children of backups. That gained no more than the noise, and sent 124-182 MB/s between zones instead of 71, so the relays stay.

| The full-size run (ms) | Total | Client | Pacing | Retry | Network | Queue | Failover | Quorum | Apply |
|---|---|---|---|---|---|---|---|---|---|
| Read: typical | 42 | 0.6 | 0 | 0 | 6.6 | 8.2 | 0.1 | 24 | 2.6 |
| Slowest 1% | 366 | 1.5 | 0.6 | 60 | 38 | 59 | 11 | 59 | **137** |
| Write: typical | 55 | 0.6 | 0 | 0 | 7.1 | 7.1 | 0.2 | 34 | 5.5 |
| Slowest 1% | 350 | 2.2 | 1.3 | 60 | 50 | 36 | 15 | 86 | **101** |

| The full-size run | User | Kernel | Steal | Idle | Threads waiting | MB/s received | Disk busy | Peak memory |
|---|---|---|---|---|---|---|---|---|
| Gateways | 0.8 | 1.2 | 0.6, up to 2.2 | 1.4 | 1.0 | 13 | 12% | 1.6-2.2 GB |
| Voters, 8 cores | 0.6 | 1.0 | 0.6-4.1 | 2.5-6.1 | 0.1 | 11-16 | 14-36% | 1.0 GB |
| Generators | 0.3 | 0.7 | 0.8, up to 2.6 | 2.2 | 0.4 | 1.7 | 0% | |

Its phases ended for half, 90% and all machines after 217, 224 and 225 s (preload), 15.6, 17.4 and 18.8 s (set-up), and 65.6, 65.6 and 65.7 s (load). After the preload, the cell needed 93 s to become healthy.

**The tail belongs to the gateways with steal.** The clients of those that lost under 0.4 cores had a p99 of 90-170 ms, with two exceptions, and those of the ones that lost over 0.7 had 250-680. The typical request waits mostly for its trip through the
tree: a relay's own reads took 13-25 ms, and those of its children 30-60. Shedding sent 17-22% of the operations to another zone.

`fleet-start` passed at full size on `9595ab36`: 100,000 workers started in 9.5 s, and all were served 6.4 s after the cell had returned from an outage of 20 s. No session was lost.

`shard-recovery` had 1,000,000 shards on 60,000 workers and 15 gateways. The first assignment took 29.5 s, and the recovery 19.1 s. The bystanders' p99 was 173 and 258 ms, mostly in their gateways' appliers.
90,130 shards had no owner for over 16 s, which the checker reports as a violation of P5, and the primary role moved once to a faster voter.

## Ten times the rates, second group of machines

The 15 members were the machines of the large fleet's group with the least steal before the runs, and 30 generators had 4 cores each. The generators' lag at p99 was 4-5 ms on half of the machines, and 17-32 on 90%.

| `7d346d75`, 20 kills | Median; p99 | p99 of half; 90%; the last machine | The slowest 1% of writes wait for |
|---|---|---|---|
| First run | 75; 1,616 | | Their gateway's queue, 1,043 of 1,777 |
| Second run | 88; 372 | 367; 389; 395 | The quorum 157 and apply 111, of 459 |

In the first run, a voter that lost 2.1 of its 4 cores won two elections. Those two periods had a p99 of 2,500 and 960 ms, and the others 110-510.

| The second run | User | Kernel | Steal | Idle | Threads waiting | MB/s | Disk busy |
|---|---|---|---|---|---|---|---|
| Gateways | 1.0 | 1.6 | 0.4 | 1.0 | 1.6 | 24 | 5% |
| Voters | 0.7 | 0.8 | 0.1-1.6 | 0.9-2.4 | 0.2-0.9 | 19-27 | 11-22% |
| Generators | 0.5 | 1.0 | 0.8 | 1.7 | 0.8 | 4.5 | 0% |

A typical read took 84 ms: 18 in the network, 18 in queues, 31 for its read index and 16 for apply. A gateway's process needs 1.3 cores, and the machine's tunnel about as many, so three of four cores are busy or stolen.
At that utilization each of a request's handoffs between threads waits for milliseconds.

## The third group of machines

The members were again those with the least steal before the runs: 15 of 22 machines for ten times the rates, and 24 of 27 gateways for the large fleet. We did not run the floor on this group.
In most runs of this section the generators' lag at p99 was 4-5 ms on half of the machines and 16-21 on 90%, so the slowest generators add to the tail.

`d3861dbc` counts steal in the choice of the primary, and its gateways keep their read indexes across a failover. `a7da9b1d` differs mainly in the client's dials.

| Load, with 20 faults | Version | Median; p99 | The slowest 1% of writes wait for |
|---|---|---|---|
| Ten times, kills | `d3861dbc` | 41; **928**, and 180 for reads | Their gateway's queue 357, resends 300 and the quorum 289, of 1,009 |
| The same | | 38; **198** | The quorum 111 and the network 84, of 244 |
| The same, with other generators | `69968d1c` | 51; 684, then 49; 411, then 41; 319 | The generator in the first and third: 1,138 of 1,393 and 340 of 591 in the client and the network. The quorum in the second, 229 of 577 |
| Four times on five voters, kills | `d3861dbc` | 87; **411** | The network 171, the quorum 96 and the queue 86, of 456 |
| Large fleet with 500,000 files, kills | `a7da9b1d` | 26; **147** | The quorum 73, the network 56, retries 48 and apply 41, of 252 |
| With 200,000 files, kills of a gateway | | 31; 176 | The same parts |
| With 200,000 files, a silent primary | | 44; 440 | The network 783 and retries 350, of 1,386 |

The three runs of `69968d1c` are not valid, because their generators lagged by 106, 39 and 41 ms at p99. That version keeps the log's rate under a slow primary, and its writes were no slower than its reads, but
no primary lost over 0.6 cores in those runs, so they do not test that change.

The run with a silent primary put 8 healthy sessions in jeopardy, which violates P6. None was lost. Its generators lagged by 18 ms at p99, and the time was in the network, so a starved generator is the likely cause, but we did not confirm that.

With 200,000 files and four generators, the reference load under kills alternated between the versions: 2,030, 2,216 and 477 ms for `65b3af6`, against 119, 134 and 1,018 for `d3861dbc`. The cell used 2.6-2.8 and 2.8-2.9 cores.
In the run with 1,018 ms one generator lagged by 165 ms, and the median generator had a p99 of 75.

`mass-expiry` passed at full size on five voters: the last takeover came 11.2 s after the crash, and the bystanders' p99 was 42 ms. `large-writes` failed with a p99 of 821 ms for the bystanders, whose median was 26.
Their slowest 1% spent 988 of 1,090 ms in the client before their request left. We did not find out why.

These drills ran once each at full size on `a7da9b1d`, and none met all its expectations:

| Drill | Result |
|---|---|
| `shard-recovery`, 24 gateways | The first assignment took 31.0 s and the recovery 14.8 s, with no violation of P5. The bystanders' p99 was 251 and 584 ms, and the primary role moved twice |
| `zone-loss`, 200,000 files | The shards had owners after at most 25.7 s. The p99 was 6,738 ms: it was mostly under 700 until the sessions expired, and seconds during the takeover. 44,085 takeovers violated P5. 14 healthy sessions were lost, and the first jeopardy came 21 s after the load had ended, while the workers stopped. One generator lagged by 3.7 s |
| `gateway-join`, 2,000,000 files | Eight gateways were ready after 132 s and 44 kills, with a p99 of 219 ms |

On `95064020`, 20,400 new seeds of `TestTreeSeeds` passed. One of 20,400 new seeds of `TestSeeds` failed, 20064230: a new worker did not join within 8 s while two removed voters kept running and the only
voter restarted every 1.2 s. Five seeds that failed before `6d388515` also ended with a client that made no progress, or with a watch that stayed open. They pass with that commit, which changes their course, so that proves no fix.
Seed 11010118 of `TestTreeSeeds` timed out at `96537fa5` (diverged-primary). It passes on later commits, whose course differs, and its cause is unknown.

Full-size `majority-loss` passed twice on one 32-core machine at `95064020`, with every worker served 1.9 and 2.1 s after the cell's return.

## With early hedges and file history

These runs used five more groups of machines. [Early hedges](../decisions/early-hedges.md) and [the paced flush](../decisions/paced-flush.md) list the short ones.
In two runs at one gateway's share of ten times the rates, a minute apart on the first group, the floor had a median of 19 and 21 ms and a p99 of 47 and 203. Its primary lost 0.9 cores in the second.
We did not run the floor on the later groups, and `65b3af6` only on the last.

**Two regressions appeared only here.** The first version of the file history copied each replaced content in the applier, which cost that 18% more time. And a client's window held its reads for seconds while the appliers were late.
At ten times the rates on contended machines the p99 was then 670, 1,378 and 3,533 ms, against 339 and 528 for the code before. `6e8004e1` and `5c1fdc49` fix them.

After those fixes, ten times the rates had **157, 139 and 175 ms** at full size with 20 kills. The code was `ee64daed`, and the 15 members were the least stolen of 48 machines. The generators' lag at p99 was 9.5, 9.4 and 11.2 ms, so the last run is not valid.
The large fleet had **163 ms** with 10,000,000 files and 20 kills, in one run of `f239259c` with the jitter of the flush. Its lag was 8 ms, and the primary role moved three times for steal. With 200,000 files and 8 kills it had 98 and 74, and 279 on more contended machines.

| Run (ms) | Total | Client | Pacing | Retry | Network | Queue | Failover | Quorum | Apply |
|---|---|---|---|---|---|---|---|---|---|
| Ten times, 157: typical write | 37 | 0.5 | 0 | 0 | 7.5 | 7.5 | 0.1 | 16 | 4.9 |
| Slowest 1% | 201 | 3.5 | 4.6 | 6.4 | 44 | 31 | 3.3 | 44 | 65 |
| Large fleet, 163: typical write | 38 | 0.5 | 0 | 0 | 5.0 | 5.9 | 0.1 | 23 | 3.3 |
| Slowest 1% | 253 | 7.0 | 0.2 | 18 | 59 | 27 | 7.3 | 76 | 58 |

| Mean of the machines | User | Kernel | Steal (most) | Idle | Threads waiting | MB/s received | Disk busy |
|---|---|---|---|---|---|---|---|
| Ten times: voters | 0.7 | 0.8 | 0.2 (0.3) | 2.3 | 0.3 | 22 | 13% |
| Gateways | 0.9 | 1.6 | 0.4 (2.3) | 1.2 | 1.5 | 24 | 7% |
| Generators | 0.6 | 1.1 | 0.5 (1.8) | 1.9 | 0.7 | 5 | 0% |
| Large fleet: voters, 8 cores | 0.6 | 0.9 | 0.8 (1.6) | 5.6 | 0.1 | 14 | 18% |
| Gateways | 0.7 | 1.2 | 0.5 (1.6) | 1.6 | 0.9 | 14 | 13% |
| Generators | 0.4 | 0.8 | 0.7 (1.7) | 2.2 | 0.5 | 2 | 0% |

| Half; 90%; the last generator | Preload (s) | Set-up (s) | Load (s) | p99 (ms) |
|---|---|---|---|---|
| Ten times | 21.0; 21.4; 21.4 | 1.2; 1.4; 1.5 | 65.5; 65.5; 65.5 | 153; 167; 189 |
| Large fleet | 292; 296; 296 | 11.2; 12.4; 14.0 | 65.5; 65.6; 65.6 | 126; 185; 251 |

The large fleet's preload took 225 s before the file history and the window of large writes, on other machines. Its tail still belongs to the gateways with steal: the five that lost about a core or more
had a p99 of 225-602, and the five that lost at most 0.2 cores had 73-100.

On contended machines, `62415929` with early hedges had 337 ms at four times the rates on five voters, and 109 ms with 1% packet loss under kills. The generators lagged by 14 ms in the latter.

These ran once each, with the code and the machines of the large fleet's 163 ms:

| Drill | Result |
|---|---|
| `large-fleet` with 200,000 files and kills of a gateway | 121 ms, with a generator lag of 13 ms and two transfers of the primary role |
| The same with a silent primary | It did not run: the drill's proxy of one gateway reached its limit of open files during the set-up |
| `shard-migration --set scenario=replace` | Passed in 124 s, with one move for each shard |
| `mass-expiry` on five voters | Passed: 12.3 s, and 50.0 ms for the bystanders |
| `regions` with 200,000 files: no faults; kills; a silent primary | 99; 297; 1,033 ms. The last had a generator lag of 18 ms |

**Both `regions` runs with faults violated P5**, 25 and 4 times, with takeovers of up to 20 s. The late ones began once a voter of the clients' region took turns as the primary.
We infer known-3: the clients dial that voter after each restart, and its backlog of connections slows the lease clock. A [reproduction](../bugs/known-3-slow-lease-clock-during-failovers.md) later confirmed that. Under kills, the region's other voter had 83% of the requests and under one idle core.

**The reference load from 240 machines** had 42, 139 and 55 ms with the same code. `65b3af6` ran once, before the third run, and had 227. The voters were five of ten machines with little steal, and the generators lagged by 3.5 ms at p99.
In the run with 139 ms, two of the three serving voters lost 0.6 and 0.7 cores.

| The run with 55 ms | Total | Client | Pacing | Retry | Network | Queue | Failover | Quorum | Sync | Apply |
|---|---|---|---|---|---|---|---|---|---|---|
| Typical write | 16 | 0.3 | 0 | 0 | 3.0 | 2.4 | 0 | 7.9 | 1.1 | 1.0 |
| Slowest 1% | 91 | 18 | 0.7 | 17 | 24 | 6.2 | 0.5 | 20 | 1.4 | 2.8 |

Its voters averaged 0.5 cores of user time, 1.1 of kernel time, 0.2 of steal and 2.3 idle. Half, 90% and all of the generators ended the preload after 26.1, 27.1 and 27.6 s, and the set-up after 2.6, 2.9 and 3.4 s.
They had a p99 of 44, 52 and 395 ms, and the worst one lagged by 272 ms itself.

## What stands in the way

| Target | Obstacle | Evidence |
|---|---|---|
| Ten times | A gateway's machine is 70% busy or stolen, and half of its work is the tunnel's. No single stage is the limit, so each burst of steal delays all of them | The slowest 1% wait 31-65 ms in each of four stages. A priority for the applier, a paced flush and batches in the client each only moved that wait. The p99 was 90 in a minute with 0.07 cores of steal |
| Ten times | The file history writes each replaced content a second time | The state machine and its store need 15-19% more CPU than without it |
| Large fleet | A request crosses six links, and each handoff waits for a core that the host may have taken. The kill itself hardly counts | The median is 20-32 ms, of which the read index is half, and a hedge leaves at twice that. The p99 is 103-153 just after a kill and 110-128 before the next. A tree without relays gained nothing |
| A million shards | Every gateway applies every takeover, and promise P5 leaves no time to pace them | [Mass takeover](../decisions/mass-takeover.md) |
| Three regions | Only two voters are near the clients, and one of them is the primary or has just been killed | One voter had 83% of the requests |
| Four times | Three voters carry all clients, because the other two take turns as the primary | Each had 24,000-31,000 requests a second and under one idle core. Four serving voters were worse in the simulator |
