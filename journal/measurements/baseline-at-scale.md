# Where the time goes in `65b3af6` on many machines

## Question

On one 32-core machine, `rookline` with kills has a p99 of 12 ms. From 240 machines it had 1,695 ms, ten times the rates did not finish, and a fleet of 60,000
workers collapsed while its generators used up to 89% of their CPU. One machine cannot answer these questions, because its members share their cores
with the generator and have no links:

1. In which part of a request, and on which resource, is the time spent in each of the three loads?
2. Which is the highest multiple of the rates, and the largest fleet, that `65b3af6` carries?
3. Did the generator or the cell cause the collapse of 60,000 workers?

## Answers

| Load, with 20 kills of the primary | p99 of `65b3af6` (ms) | The floor (ms) | Where the slowest 1% waits |
|---|---|---|---|
| Reference, from 240 machines | 2,210, 2,480, 1,676 | 138-166 | In the clients' pacing, imposed by one or two slow backups |
| Ten times, ten gateways | 1,097 | 39 | In pacing, and for the gateways' CPU |
| Fourteen times | Does not finish | | In pacing. A new primary needs 489 ms for its first commit |
| 50,000 workers, 24 gateways | 165 | | In the round trip |
| 75,000 workers, the largest fleet that passed | 1,354 | | In the round trip, with three elections that no fault caused |
| 100,000 workers | Collapses, possibly after the generator failed first | 52 | In pacing and retries, with every member at its connection limit |

**The collapse of 60,000 workers was the cell's.** See [below](#the-collapse-of-60000-workers).

## Method

All runs are `rookline` with TLS and default settings on AMD EPYC virtual machines. Latencies are in ms. A median is that of all operations, and the p99 of a run that of its worst class. Traffic passes a tunnel that uses the machines' own cores,
with a round trip of at least 2 ms. **The hosts were heavily contended:** single machines lost up to half of their cores to steal, and which ones did changed within minutes.
The report therefore warned in every run that worker machines lacked CPU. The generator's lag at p99 was 4.5-6.1 ms at the reference load and in the two large fleets that passed,
and 6.2-10.4 ms at ten times the rates, except for the paced tree. Compare only rows of one section.

| Name | Servers | Drill and client |
|---|---|---|
| `65b3af6` | That release | `7bcfaa2f` with the heap ballast. Its client has the logic of `65b3af6`, and samples its timing |
| Timed | `7bcfaa2f`: the request path of `65b3af6`, which also reports the [parts of a request](../../docs/reference/time-analysis.md) | The same |
| Tree | `1b6dc8be`: the first version whose gateways subscribe to the log | Its own |
| Paced tree | `7abc1a8c`: with the new client pacing and log budget | Its own |

**The limit** is the *floor*: a separate program with the cell's topology and nothing else. It has five replicas, of which four serve clients, TLS, a log that is synced on a majority, a confirmed read index, and a 2 ms poll.
It ran for 15 s on the same machines, without faults. It has no gateways, so for the larger loads each of its four servers got the connections and the rate of one gateway. Its figures are the median of reads and the p99 of mutations, on the
median generator. An outage of 30 ms every 3 s delays only 1% of the requests, so kills need not raise that limit.

To repeat a run, start an agent on every machine, and the drill on one more. A second agent on another port, with other replica ports, lets two versions alternate.

```sh
lockcell drill agent --listen :7300 --replica-ports 12000-12499 --token-file drill.token --data-dir /var/tmp --server-binary ./lockcell-65b3af6

printf '%s\n' 'replica cell{1..5}:7300' 'gateway gate{1..10}:7300' 'worker load{1..10}:7300' > machines.txt
lockcell drill run rookline --inventory machines.txt --token-file drill.token --script-timeout 200s --set gateways=10 --set load=10
```

| Load | Machines | Variables | Duration |
|---|---|---|---|
| Reference | 5 voters with 4 cores; 240 generators with 1 | None | 105-140 s |
| Ten times | 5 voters and 10 gateways with 4 cores; 10 generators with 8 | `gateways=10 load=10` | 115-135 s |
| Large fleet | 5 voters with 8 cores; 24 gateways with 4; 16 generators with 8 | `gateways=24 load=0.3 workers=N sessions=2N files=300000` | 125-180 s |

The large fleets had 300,000 files instead of 100 for each worker, and no zones. With 24 gateways, `65b3af6` preloads 11,000-20,000 files a second, so 10,000,000 would take 8-15 minutes of each run.
These machines' loopback interface also carries the tunnel's packets, so the tables give only bytes received, unless the real interface was the busiest.

## The reference load from 240 machines

| Run, in their order | Median; p99 | p99 of half; 90%; the last machine | Outage: median; maximum | Clients' p99 on each serving backup (its steal in cores) |
|---|---|---|---|---|
| `65b3af6` | 29; 2,210 | 2,081; 2,212; 2,277 | 28; 173 | **2,376** (1.5), 379 (0.8), 177 (0.2) |
| Timed | 53; 574 | 494; 598; 938 | 61; 186 | 1,245 (1.4), 399 (0.8), 412 (0.4) |
| Floor | 17; 166 | 166; 192; 416 | | Steal 0.2-1.4 |
| `65b3af6` | 97; 2,480 | 2,425; 2,507; 2,589 | 40; 568 | Only two served: 2,425 (1.0), 2,425 (0.1) |
| Timed | 37; 1,416 | 1,376; 1,507; 1,630 | 41; 159 | 1,761 (0.7), 1,081 (0.3), 120 (0.2) |
| Floor, on the five of 15 machines that had the least steal | 12; 138 | 138; 168; 193 | | Steal 0.1-1.9 |
| `65b3af6`, on those | 21; 1,676 | 1,548; 1,786; 1,999 | 22; 252 | **2,163** (1.0), 196 (0.3), 129 (0.0) |
| Timed, on those | 55; 2,388 | 2,359; 2,408; 2,441 | 37; 368 | Only two served: 2,458 (1.0), 436 (0.3) |

Every run passed. The floor is far above the 50 ms that a valid group of machines needs, and selecting machines by their steal did not help.

| Write (ms) | Total | Client | Pacing | Retry | Network | Queue | Failover | Quorum | Sync | Apply |
|---|---|---|---|---|---|---|---|---|---|---|
| `65b3af6`, first run: typical | 38 | 0.6 | 0.2 | 0 | 37 for all six | | | | | |
| Slowest 1% | 2,275 | 0.8 | **1,974** | 0 | 300 for all six | | | | | |
| Timed, second run: typical | 49 | 0.6 | 0.1 | 0 | 9.1 | 4.5 | 0.2 | 28 | 2.3 | 4.4 |
| Slowest 1% | 1,633 | 0.9 | **1,314** | 0 | 61 | 21 | 142 | 83 | 3.0 | 9.3 |
| Timed, first run: slowest 1% | 918 | 1.5 | 15 | 10 | 50 | 20 | 162 | **643** | 2.8 | 15 |

| First run of `65b3af6` | User | Kernel | Steal | Idle | Threads waiting | MB/s received | Retransmissions a second | Disk busy |
|---|---|---|---|---|---|---|---|---|
| The slow backup | 0.4 | 1.0 | 1.5 | 1.1 | 1.0 | 4.8 | 115 | 17% |
| The other two that serve | 0.6 | 1.5 | 0.2-0.8 | 1.1-1.8 | 0.5-1.3 | 6.0 | 33-86 | 8-15% |
| The two that alternate as the primary | 0.35 | 0.6 | 0.1-0.3 | 2.8 | 0.1 | 2.5 | 1 | 8% |
| Generators | 0.04 | 0.09 | 0.07 | 0.82 | 0.05 | 0.1 | 1 | 0% |

The phases ended for half, 90% and all machines after 17.8, 19.5 and 19.8 s (preload), 3.2, 3.5 and 4.0 s (set-up), 65.6, 65.7 and 66.1 s (load), and 0.5, 0.7 and 1.0 s (audit).

**The tail belongs to a member, not to a generator.** A backup that falls behind paces its clients for seconds, and they stay with it while two voters have almost three idle cores each.
In five of the six runs, pacing was the largest part of the slowest writes.

## Ten times the rates

| Run | Median; p99 | p99 of half; 90%; the last machine | Outage: median; maximum | Clients' p99 on the best; the worst gateway |
|---|---|---|---|---|
| Floor, at the reference load; at a gateway's load | 10; 48 and 13; 39 | 39; 43; 47 | | |
| `65b3af6` | 109; 1,097 | 946; 1,049; 1,057 | 14; 57 | 289; 1,581 |
| Tree | 102; 1,166 | 1,032; 1,098; 1,122 | 12; 25 | 258; 2,130 |
| Tree, no faults | 81; 433 | 422; 426; 428 | | 151; 627 |
| `65b3af6`, no faults | 189; 1,958 | 1,737; 1,802; 1,868 | | 344; 2,818 |
| Timed | 205; 1,926 | 1,671; 1,761; 1,769 | 16; 129 | 1,073; 2,408 |
| `65b3af6`, fourteen times | 61,309; unfinished | | 506; 1,402 | |
| Paced tree, 40 minutes later | 182; 1,568 | 1,466; 1,548; 1,769 | 10; 17 | 664; 2,572 |
| The same | 181; 2,222 | 2,056; 2,130; 2,621 | 15; 37 | 582; 2,785 |
| The same | 466; 14,606 | 13,697; 15,139; 15,663 | 24; 47 | 7,209; 17,170 |

The paced tree passed all three runs, but was slower than the earlier ones, mostly in pacing. It did not alternate with them, so the cause is open: the gateways lost 0.46, 0.57, 0.60 cores to steal,
against 0.27 and 0.40 in the first two runs, and the generator's lag was 13-17 ms, which is above the 10 ms of a valid run.

Ten times is the highest multiple that we saw finish; on earlier machines it did not. At fourteen times, 393,000 operations were unfinished, and P5 and P6 were violated.

| Read (ms) | Total | Client | Pacing | Retry | Network | Queue | Failover | Quorum | Apply |
|---|---|---|---|---|---|---|---|---|---|
| `65b3af6`: typical | 107 | 1.0 | 0.5 | 0 | 105 for all | | | | |
| Slowest 1% | 1,697 | 1.2 | 811 | 239 | 646 for all | | | | |
| Timed: typical | 205 | 0.9 | 5.6 | 0 | 22 | 40 | 2.7 | 25 | **108** |
| Slowest 1% | 2,558 | 1.2 | 888 | 567 | 21 | 266 | 363 | 379 | 74 |
| Tree: typical | 101 | 1.0 | 0.4 | 0 | 20 | 26 | 0.4 | 20 | 34 |
| Slowest 1% | 1,698 | 1.1 | 1,221 | 0 | 30 | 70 | 18 | 28 | 331 |

A write's own sync took 3.5 ms.

| `65b3af6` | User | Kernel | Steal | Idle | Threads waiting | MB/s | Disk busy |
|---|---|---|---|---|---|---|---|
| Gateways | 1.3 | 1.6 | 0.3 | 0.8 | **1.9** | 23 received | 14% |
| Voters | 0.7-0.9 | 0.7-0.9 | 0-1.2 | 1.2-2.6 | 0.2-0.8 | 19 received | 9-24% |
| The primary, without faults | 1.2 | 1.2 | 0.3 | 1.2 | 0.9 | 186 sent | 16% |
| Generators, 8 cores | 1.3 | 1.8 | 1.7 | 3.1 | 1.5 | 13 received | 0% |

The phases took 34.5-34.7 s (preload), 2.2-2.4 s (set-up), 65.6 s (load) and 0.8-0.9 s (audit) from half of the machines to the last.

**The gateways are the first limit, with or without faults.** The floor serves the same requests with 0.5 cores, and a gateway uses 1.7. In a profile of the tree, applying the log took 31% of that,
flushing it 20%, and the clients' sockets 29%. The tree cuts the primary's traffic to 70 MB/s, but leaves that work on every gateway.

## The large fleet

| Run | Median; p99 | Set-up: half; 90%; the last machine (s) | First commit of a new primary | Result |
|---|---|---|---|---|
| Floor, at a gateway's share of 100,000 workers | 13; 52 | | | |
| `65b3af6`, 50,000 workers | 22; 165 | 8.1; 9.2; 9.7 | Median 6 | Passed |
| `65b3af6`, **75,000 workers** | 40; 1,354 | 13.2; 15.2; 16.4 | Median 12 | Passed, with 23 elections |
| Timed, 75,000 workers | 51; 5,878 | 14.5; 21.5; 21.5 | Median 7 | 2 sessions lost. Two generators dropped packets |
| `65b3af6`, 100,000 workers | Collapse | 16.7; 23.4; 23.6 | 13, 495, 1,217, 4,684 | 198,106 sessions lost |
| Tree | Collapse | 18 in all | 8, 85, 444 | 198,095 lost |
| Tree, no faults | 162; 5,333 | 15.4; 19.2; 20.7 | | 2 lost |
| `65b3af6`, 28 generators | Cut off by the timeout | 38; 84; 92 | 1,493-3,055 during the set-up | The set-up alone put 198,308 in jeopardy |
| Tree, 28 generators | Collapse at the ninth kill | 29 in all | 3-17, then 255 | 198,092 lost |
| Timed, 28 generators | Collapse | 17.3; 21.3; 30.9 | 15, 30, 45, 216, 1,030, 6,801 | 181,299 lost |
| Paced tree, 15 generators | 143; unfinished | 14.6; 20.9; 22.4 | Median 7 | 38,062 lost, but the cell served through all 20 kills |

| 75,000 workers, `65b3af6` | User | Kernel | Steal | Idle | Threads waiting | MB/s received | Disk busy |
|---|---|---|---|---|---|---|---|
| Gateways | 0.7 | 1.1 | 0.5 | 1.7 | 0.7 | 11 | 10% |
| Voters, 8 cores | 0.6 | 1.2 | 0.6-4.2 | 2.1-5.5 | 0.1-0.5 | 10 | 8-25% |
| Generators, 8 cores | 0.9 | 1.6 | 1.4 | 4.1 | 0.9 | 4.3 | 0% |

In that run the p99 of half, 90% and all machines was 1,139, 1,155 and 1,171 ms. A typical write took 55 ms, of which 0.7 were in the client. The slowest 1% took 1,536, of which 1,470 were the round trip and 2 pacing.
No resource was full on average, and even the best gateway's clients had a p99 of 770. The machines waited for failovers of up to 811 ms; one voter lost half of its cores to steal.

The timed run split a typical write of 62 ms into 0.9 client, 0.7 pacing, 12 network, 6.5 queue, 0.3 failover, 29 quorum, 2.6 sync and 9.8 apply. Its slowest 1% measured the generator: of 7,456 ms,
6,026 were network and 1,058 pacing, and the machine that dropped most packets had a p99 of 10,617 against 1,925 for half of them.

**No run with 100,000 workers had a clean generator.** We first took the collapses for the cell's alone, because the generators had three idle cores each. But the links of one to three of them dropped
20,000-35,000 packets a second before the first kill. With 12 of those machines and 16 more with 4 cores, the worst still dropped 3,000-22,000 at times. What follows the trigger is the cell's. Before the paced tree, we saw this:

- Clients of a slow member open further connections and keep them. Within 10-25 s the gateways reach 18,000 connections, although the fleet needs 8,300 on each. The clients then go to the voters, and the cell does not recover.
- Without faults, three lossy generators raised the p99 of all thirteen others to the same 2,392 ms.
- In the tree, the voters that were parents grew to 6-8.4 GB, against at most 2.5 GB without it. Gateways changed their parents thousands of times in a run.
  One preload of the tree stalled for a minute and put 109 sessions in jeopardy.

The paced tree did not collapse: its voters stayed below 900 MB, and the gateways that we examined below 13,000 connections. But three generators dropped 11,000-19,000 packets a second on average, and never recovered.
They had 40,000 sessions. The other twelve had a p99 of 2,392-2,474 ms. A valid run needs more generators, or less contended ones.

At three times the reference rates without faults, the tree's primary sent 21.5 MB/s and used 0.76 cores with 4 gateways, and 21.3 MB/s and 0.69 cores with 24. One of those 24 gateways sent 75 MB/s.

## The collapse of 60,000 workers

We repeated it with 400,000 sessions, 205,000 operations a second, ten gateways and no fault, but with sixteen generators instead of nine, and 40% less CPU for each operation.
It collapsed again, in the first second: 52,000 operations were in flight, and throughput never exceeded half of the load for long.

- The generators used 3.2-3.7 of their 8 cores, and their lag was 55 ms at p99, against a median latency of 47 s. The client's own part of the slowest 1% was under 7 ms.
- The gateways had 0.7 idle cores and two waiting threads, and one that we examined dropped 16,600 packets a second at once. They are already at their limit when 6,000 clients send the same load.
- The set-up left 17,500 connections on each gateway, where 12,000 are needed, so they were at their limit three seconds later.

The generators' links also dropped packets in the first four seconds, but the backlog kept growing by 140,000 operations a second after that had ended. The earlier failure to start 60,000 workers on *one* machine
has a [cause in the generator](../decisions/large-fleet-generator.md#what-would-have-stopped-the-large-fleet): its dials took 2 ms each. We did not repeat that run.
