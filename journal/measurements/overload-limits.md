# What stands in the way of the overload targets

**Method.** Five voters and the generator shared twelve cores and one disk of a 32-core machine, with TLS. Other tests used the other cores and the same disk. Each figure is one run.

## The four drills

These runs of `overload` had its default settings and the changes below. None failed an operation or put a session in jeopardy. The target is 90%.

| `resource` | Writes a second: peak; overload | Share | The bystanders' p99 in ms: before; during; 2 s after | Changes of the primary |
|---|---|---|---|---|
| `cpu` | 6,834; 6,144 | **89.9%**, and 85% in an earlier run | 33; 1,107; 45 | 0 |
| `link` | 3,615; 3,543 | 98% | 6.8; 256; 7.4 | 0 |
| `packets` | 2,899; 2,590 | **89%** | 5.8; 382; 7.0 | **2**, with outages of 22 and 89 ms |
| `disk` | 5,432; 4,446 | **82%** | 23; 625; 20 | 0 |

We did not profile the run with limited packets. Its overload also has the renewals of 5,000 more clients. The primary changed at the start and at the end of that overload.

## Twice the load that the CPU can carry

Before these changes, the cell kept 80-88% of its peak in three runs of `overload` with a `duration` of 5-8 s. We sampled the members with `perf`, and counted the clients' frames by kind.
The shares exclude the fifth of the members' time that the drill's own stops cost.

| | Peak: 3,000 clients | Overload: 8,000 clients |
|---|---|---|
| Writes a second; their packets | 4,100 and more; as many | 5,000; 2,500 |
| Renewals a second, each with its own packets | 600 | 2,000 |
| Probes a second, after the first seconds | 1,000 | 200-1,400, nearly all of standbys |
| Second copies of writes | Almost none | About 900 in the first seconds |
| Refused writes | None | 0.3% |
| CPU: handshakes and closes | None | 8% |
| CPU: reading and writing the clients' sockets | 19% | 18% |

- **Refusals, copies and resends cost almost nothing.** The remainder of the profile has the same proportions in both phases.
- **The start of the overload caused 4,500 dials.** The first probes of 6,000 clients were late at both of their gateways. The handshakes then waited in the listeners' queues, and took CPU for 25 s.
  About 2,500 of those clients already had two connections. They now abandon the dial when a late gateway reports a write backlog. By that count the gain is 3%, which is less than the spread of the runs.
  Abandoning the dial at each recovery failed `TestSlowGatewaysCauseFewHandshakes` in 25 of 40 runs, and at the first recovery only in 1 of 100.
- **The rest is the upkeep of 5,000 more clients.** Their renewals pass the log like writes, and a third of them still lack a standby when the load begins.
  With the same clients at every rate, the [curve is flat](overload-curves.md).

## Twice the load that a disk can carry

The cell kept 82-86% of its peak in three runs. **The peak is too high, because it is short.** A write of 1 KiB costs a voter 4.0 kB while its log still grows, so 18 MB/s carry about 4,550 writes a second.
The peak phase also fills the write buffer of 24 MiB and a log segment of 16 MiB that is already prepared, which together are a fifth of what the disk writes in its 10 s.

| Load on disks of 18 MB/s | Writes a second |
|---|---|
| 1,001 writers in a closed loop for 10 s | 5,225; 5,392 in `overload` |
| The same for the next 40 s | 4,671 |
| Twice the peak from 6,000 writers, for 49 s | 4,429, beside 100 of the bystanders |

The overload thus keeps 95% of what the disk sustains. Not filling a new segment with zeros would save about a quarter of the bytes, but only until the log reaches its 512 MiB and reuses segments. It was not built.

## Small requests beside large writes

| `large-writes` with `duration=10000` | Large writes a second: alone; beside the bystanders | Bystanders: median; p99 (ms) | The slowest 1% of the locks: sync; apply (ms) |
|---|---|---|---|
| One disk for all voters, 93% busy at 820 MB/s | 187; 159 | 8.4; **95** | 31; 12 |
| `tmpfs` | 402; 328 | 5.8; **42** | 1.4; 4.2 |

**The disk stands in the way.** The writers always saturate it, and a sync of the log then waits behind a flush of the state. Half of the slowest locks' time is the echo of such a stall in their workers.
A [paced flush](../decisions/paced-flush.md) was tried only for small writes, and was removed. It was not tried here.

A large write that has waited for 5 s is still refused and uploaded again. On `tmpfs` the writers wait under 5 s, and on the disk 5-6 s. A longer wait would move that threshold, but
also the 10 s within which every request gets its answer. The copies [do not delay the small requests](../decisions/large-write-window.md#not-built).

## Bursts

| `bursts`: the bystanders' p99 in ms | `read` | `write` | `acquire` | `contend` | `watch` | `reconnect` | `stop` | `start` |
|---|---|---|---|---|---|---|---|---|
| All processes on twelve cores, three rounds | 68 | 77 | 113 | 104 | 114 | 108 | 171 | 155 |
| The voters on seven cores, the bystanders on one and the fleet on four, two rounds | 12 | **56** | 38 | 26 | 45 | 34 | 46 | 34 |

**The generator caused most of the miss.** A burst makes its 6,000 workers runnable at once, and in the first row seven threads on average waited for a core. On four cores the fleet's bursts of requests took about as long,
but `reconnect` and `start` half as long again. The 56 ms is the third slowest of 270 operations. We did not examine it, and have no run on separate machines.

## A limit of 12,500 packets a second

`rookline` ran with eight kills and 50,000 files, and a network namespace for each voter. We read the counters of the links every 100 ms, and weighted the packets as the token bucket does.

| Limit | The three serving voters: mean packets a second | Their periods above 12,500 | p99 (ms) | Generator lag (ms) |
|---|---|---|---|---|
| None | 10,300-10,700 | 5-9% | 37 | 5.9 |
| 20,000 | 10,300-10,700 | 3-7% | 34 | 4.4 |
| 16,000 | 10,800-11,100 | 11-13% | 920 | 5.2 |

**A link of 12,500 is over its capacity.** Without any limit, the three links carried 12,400 packets a second for 2 s from a second after the second kill, when clients replace their standbys, and up to 21,000 in one period.
Once a queue reaches 35 ms, the kernel's [acknowledgements](packet-counts.md) raise the packets to nearly twice the load. A link therefore needs about twice its mean load, and one of 20,000 has that.
