# One loop and one timer

**Problem.** The socket loops, the gateway's node and the primary each paced their own rounds, so a request waited for three to five
timers. The median read took 12.6 ms on machines where the topology alone needs 4.7. The cell still used 4.0 cores against 1.8.

**Diagnosis.** Go's profiler hides the runtime's own threads, so we used `perf` and the threads' `schedstat` on the replica machines.
A gateway at the reference load switched context 12,000 times a second, and its threads waited for a core almost as long as they ran,
although the machine was half idle. The runtime's monitor thread alone took 0.17 of its 0.98 cores: after it has taken the processor of
a blocking system call, it polls every 20 µs.

## Choice

| Part | Rule |
|---|---|
| Polls | The poll of the client sockets is the only timer. It may be a quarter early or late, so that it shares another wake-up |
| Peers | A message starts a round at once. Heartbeats, their replies and acknowledgements that commit nothing ride on the next frame |
| Entries | A loaded primary proposes when the previous entry commits, or after a heartbeat interval. One frame has the commit and the append |
| Tasks | Socket rounds and the applier run on the loop's goroutine while their mean is under 300 µs, and otherwise beside it |
| Stalls | A task that blocks for 5 to 10 ms keeps its goroutine, and a new one continues the loop |
| Waits | A wait of up to 10 ms keeps its processor, so the monitor thread sleeps |

The socket loops' own load detector, their goroutines and `Poller.Sleep` are gone. Three constants are new: the inline limit, the
stall check and the longest wait with a processor.

## Measurements

Five 4-core machines, four 8-core generators, 100,000 files and no faults. Each row is one run of 9-12 s. Hosts took up to a fifth of a
machine, and groups of machines differ, so compare rows only within a group.

| Group | Reference load | Cores | Median read; write (ms) | Switches a second on a gateway |
|---|---|---|---|---|
| 1 | The topology alone, 1 ms | 1.8 | 4.7; 7.6 | |
| 1 | `1753e31` | 4.01 | 12.6; 18.8 | 12,000-12,800 |
| 1 | Waits keep their processor; one socket loop | 3.11 | 13.0; 19.1 | 5,100-6,000 |
| 1 | The same, and the node is not paced | 4.23 | 8.4; 10.7 | 12,500-13,900 |
| 2 | **The choice above** | 3.52 | 5.8; 11.8 | 6,300-6,900 |
| 2 | The loop yields after each hand-off | 3.31 | 5.5; 10.9 | 5,700-6,000 |
| 2 | Huge pages for the heap | 3.23 | 5.3; 10.5 | 6,100-6,500 |

Simply removing the node's timer thus costs all that the monitor's sleep gains. Inline tasks, deferred messages and one entry for each
round trip were measured only together. The last two rows are within the spread of unchanged code, which had 3.12 and 3.36 cores in two later runs with
the file store, and neither helped at four times the rates. They were dropped.

**What it did not fix.** At four times the rates the cell went only from 6.69 to 6.18 cores, and the p99 from about 220 to 180 ms. A saturated
gateway has few wake-ups for each request already. With the file store and four kills, one run each:

| Four times the rates | Cores | Median read (ms) | p99 of reads; writes (ms) |
|---|---|---|---|
| Unchanged | 5.49 | 39 | 289; 289 |
| Polls every 5 ms | 5.34 | 31 | 126; 144 |
| The same, inline up to 3 ms | 4.80 | 60 | 187; 228 |
| Polls every 10 ms, inline up to 1 ms (a contended host) | 5.17 | 57 | 190; 247 |
| `GOMAXPROCS=2` | 5.14 | 91 | 351; 348 |

Fewer threads save CPU and cost latency: even the topology alone keeps its one thread busy or runnable for most of the time at this load.
A poll interval that grows with the load deserves alternating runs.

## The budget at four times the rates

Cores of one of four gateways, from 4 s of `perf` on a slow machine of each group. `1753e31` had 100,000 files, and `ef49646` a million.

| Work | `1753e31` | `ef49646` |
|---|---|---|
| Sockets, TLS and framing | 0.59 | 0.57 |
| Flushes and compactions | 0.14 | 0.07 |
| Apply | 0.25 | 0.19 |
| File reads | 0.17 | 0.15 |
| Node loop, with any inline tasks | 0.23 | 0.26 |
| The rest: log, monitor thread, scheduler and collector | 0.26 | 0.20 |
| Total | 1.64 | 1.44 |

Allocation is 0.055 of the second column, so pooling calls would gain little for its risk, and was not built. The network tunnel takes
another 1.4 cores of the machine. Under kills, three replicas carry every client and are saturated, while the other two machines use about 1.1 of
their four cores. Spreading the clients over all five is therefore the next step.
