# One node, driven in rounds

**Problem.** The replica and the router each had a goroutine and exchanged closures, and the simulator had its own copy of the code
between them. An eighth of the reference load cost two thirds of its CPU, so most CPU was paid per wake-up and per packet.

**Choice.** `node.Node` contains the gateway, the router and the replica. One loop steps it with typed inputs. A message to the replica
itself is an internal input of the same round, and the log writer and the applier get one batch per round. A completion names its
start of the replica, so one that arrives after a restart is dropped. Rare operations, such as a status query, remain functions. A
`node.Wait` runs after each round, and replaces polling and the maintenance timer.

## When rounds are paced

A prototype with only the topology needed 2.3 cores without pacing, 2.1 at 1 ms and 1.6 at 2 ms, at the same p99. But a request waits for
three to five rounds, so N clients that wait for each reply complete only about N requests in 4 ms. The criteria were compared by
that reasoning, not by measurement.

| Criterion | Objection |
|---|---|
| Always | A lone request waits |
| A token bucket of rounds | One sequential client empties it, and so do heartbeats |
| An interval in proportion to the unanswered requests | It limits every small closed loop to the same rate |
| A fraction of the round trip between replicas | It never applies on one machine, where CPU is shortest |
| **Recent requests, and 128 connections** | One sequential client beside many idle ones is paced. A flood from few connections is not, and batches only when the loop is busy |

The primary has few clients, so it uses the count that its backups report for elections.

**A mistake.** The first version let the log writer ask the loop for its truncation limits. With paced rounds, that would have stopped the
log for two rounds every 500 ms. The loop now sends them.

**Not moved.** The supervisor and the snapshot transfer are blocking I/O, and the simulator still models them.

## Measurements

Five 4-core machines, 100,000 files and 9 s a run; one run each unless stated. Hosts took up to a fifth of a machine's CPU at times,
so only large differences in latency mean anything.

| Reference load | Cores | Median read, write (ms) | p99 (ms) |
|---|---|---|---|
| The topology alone, 1 ms | 2.3 | 6, 9 | 17 |
| `6bbbd85` | 5.8 | 9, 12 | 31 |
| Rounds of 1 ms | 5.0 | 12, 17 | 43 |
| The same, `GOMAXPROCS=8` | 5.0 | 13, 19 | 40 |
| **Rounds of 2 ms**, `GOMAXPROCS=8` | 4.0 | 15, 21 | 32 |

At five times the rates the round trip to the primary stayed at 6-14 ms while reads took 100-450 ms, so the queue was in the process.
An execution trace showed the socket loops waiting for the state's read lock during half of their time: each sequencer check waited for
one whole entry. Those reads now run in one batch between two entries. The p99 went from 378-497 ms in four runs to 198 and 256 ms.

| Also tried, at 3 to 5 times the rates | Result |
|---|---|
| Rounds of 4 ms; one socket loop; `GOMAXPROCS=3` | p99 about twice as high in one group of machines, and no higher in another for the first two |
| `GOMAXPROCS` of 6 or 8; profile-guided optimization (four pairs of runs) | No difference beyond the noise |
| `GOGC=300` | No gain, and 986 MB instead of 541 |
| `SO_PRIORITY` on peer sockets | No gain |
| Compactions that sleep for two thirds of their time (three pairs) | 396, 475 and 668 ms against 997, 528 and 611: within the noise |

What remains at five times the rates is CPU. The network tunnel takes about 1.5 cores of a gateway's machine and lockcell 1.6, and its
threads wait for a core twice as long as they run. Under repeated kills three gateways carry all clients.

With 1,000,000 files those three are saturated: compaction and flushes add a fifth to the CPU, and the p99 under kills is 2.4-8.3 s, where one
run with 100,000 files had 0.46 s. Three changes were tried on one group of machines, once each, where the unchanged code had 7.2 s.

| Change | p99 (s) |
|---|---|
| A backlog raises the send interval to 200 ms (`c17635c`, removed by `254424c`) | 3.6 |
| The same, with four times the window | 12.9 |
| The first, with half as many compactions of level 0, one at a time | 3.4 |

The first halved the packets but not the CPU, and its gain is within the spread of the unchanged code. It deserves alternating runs. The
last profile has 28% in the socket loops (including most of the 11% for reads), 18% in the applier, 13% in compactions, 12% in the node loop and 6% in flushes.

## Without a tunnel

`bench/namespaces.sh` on one 32-core machine separates our cost from the tunnel's. These runs had 1,000,000 files, five times the
rates and 7 to 12 kills, and each pair alternated. With four cores a replica, the p99 was 81, 118 and 67 ms, against 387, 225 and
136 ms for `6bbbd85`. The generators then lagged by 21-45 ms, so the comparisons below give each replica three cores.

There the latency stayed at 100-250 ms between the kills too, while a gateway used about two of its cores. The first guess was compaction.
The cause was the count of socket loops, half the cores rounded down: the single loop was saturated.

| Change | p99 with it (ms) | Without it | Decision |
|---|---|---|---|
| Half as many compactions of level 0 | 192, 202, 183 | 446, 201, 199 | No gain; the host was contended in the first run |
| One socket loop for each core, so three instead of one (`e454dac`) | 99, 103, 129 | 189, 194, 202 | See the next row |
| The same with `GOMAXPROCS=4`, so four instead of two, on a contended host | 21,578, 211, 154 | 1,352, 102, 193 | No gain, and 3.9-4.1 cores instead of 3.5-3.6 at the reference load |

The count is now half the cores rounded up, which leaves 4-core machines unchanged.
