# The figures of earlier commits

The manual showed these figures before [the targets were measured again](targets-at-scale.md).

Latencies are the p99 in milliseconds of the worst class: reads, writes or lock operations. A figure lists all three runs, with
the median in bold. Unless a section names another commit, it is `128de50`, with default settings and TLS. [Method](#method)
describes the machines, and [Sizing](../../docs/operations/sizing.md) covers larger loads.

## Beside release `65b3af6`

Commit `9c4b10ea` and the release alternated on one 32-core machine, which also ran the workers, each with its own drill and client. The primary was killed every 3 s.
The second row is `rookline --set load=4 --set gateways=4 --set faults=10 --set files=100000`.

| Load | lockcell | Cores | Release `65b3af6` | Cores |
|---|---|---|---|---|
| Reference | 10.8, **12.5**, 13.6 | 3.9-4.1 | 11.2, **12.3**, 16.4 | 3.6-3.9 |
| 4 times the rates, four gateway-only members | 29, **31**, 86 | 10.8-11.2 | 57, **60**, 96 | 9.0-9.6 |

## On many machines

The primary was killed 20 times in each run. The hosts took up to half of single machines' CPU, and that steal decides the differences between runs.
Each row lists every run of its commit. [The journal](tree-at-scale.md) has the machines, the earlier commits and where the time goes.

| Load | Machines | Commit | lockcell | Release `65b3af6` |
|---|---|---|---|---|
| Reference | 5 voters, 240 generators | `f239259c` with flushes at different sizes | 42, **55**, 139 | 227 |
| 4 times the rates, 200,000 files | 5 voters | `62415929` with early hedges | 337 | |
| 10 times the rates | 5 voters, 10 gateways | `ee64daed` | 139, **157**, 175 | 59,965, on other machines |
| 100,000 workers, 10,000,000 files | 5 voters, 24 gateways | `f239259c` with flushes at different sizes | 163 | Collapses, on other machines |

No run lost an operation or a session. The 100,000 workers start in 9.5 s, and are all served 6.4 s after an outage of the whole cell (`fleet-start`, one run).

## Beside release `1753e31`

Commit `17a4956` and the release ran on one group of five 4-core machines, each with its own client and a million files:
`lockcell drill run rookline --set load=RATES --set faults=8`. That is fewer than the reference's 20 faults, and a run without faults lasted 12 s.
Where a row shows one p99 it has one run. The rows marked * are from the earlier commit `c2d8497`.

| Rates | Clients | Fault of the primary | lockcell | Cores | Release `1753e31` | Cores |
|---|---|---|---|---|---|---|
| Reference | Go | None * | 20 | 3.1 | 40 | 4.5 |
| | | Killed | 36 | 3.3 | | |
| | HTTP/2 | Killed * | 127 | 4.5 | | |
| | HTTP/2, four gateway-only members | Killed | 111 | 7.3 | | |
| 4 times | Go | Killed | 310, **347**, 396 | 5.7-5.8 | 667, **724**, 1,605 | 6.4-7.3 |
| 5 times | Go | Killed | 974 | 5.7 | | |
| 10 times | Go, ten gateway-only members | Killed | [Operations unfinished](four-and-ten-times-the-rates.md) | 17.0 | | |

Without faults the median read took 5.3 ms and the median write 10.2 ms, against 15.8 and 24.3 ms in the release. The
[floor](#the-reference-load) had 4.7 and 7.6 ms, with 1.8 cores, on another group of machines.

## The reference load

6,000 workers, 40,000 sessions, 1,000,000 files, 20,500 operations a second and 20 faults a run, from
`lockcell drill run rookline --set fault=FAULT`. Each of three groups of machines ran both builds alternately, each with its own
client. The *floor* is a program with the same topology, TLS and fsync, but no state machine or elections.

| Rates | Fault of the primary | lockcell | Cores | Release `6bbbd85` | Cores |
|---|---|---|---|---|---|
| Reference | None | 42, **44**, 44 | 4.2-4.5 | 37, **40**, 43 | 5.7-6.0 |
| | Killed | 52, **58**, 63 | 4.0-4.3 | 73, **102**, 163 | 5.5-5.7 |
| | SIGTERM | 50, **51**, 100 | 3.8-4.0 | | |
| | Silent | 123, **320**, 363 | 4.0-4.2 | 155, **326**, 501 | 5.2-5.4 |
| | Partitioned | 108, **117**, 167 | 3.9-4.3 | 93, **127**, 142 | 5.4-5.5 |
| | Paused | 120, **139**, 299 | 3.1-3.3 | | |
| | None; a backup killed | 53, **71**, 78 | 4.4 | | |
| | None; a backup silent | 82, **96**, 98 | 4.4-4.7 | | |
| 5 times | None | 401, **653**, 857 | 7.6-8.0 | 1,138, **1,373**, 1,710 | 8.8-9.2 |
| | Killed | 2,367, **4,033**, 8,348 | 7.4-7.7 | 7,172, **24,379**, infinite | 8.0-8.6 |

The floor had a p99 of 22, **26** and 109 ms with 2.1-2.2 cores, and at 5 times the rates 40, **44** and 53 ms with 3.2-3.3 cores.

No lockcell run had a violation, a failed operation or a healthy session in jeopardy. One of its six fault-free runs had an
election, which fails that drill, as had four of the release's six. A replica's peak resident memory was 515-722 MB. Ten minutes
without faults had no election, a p99 of 42 ms, 3.8 cores and 789 MB.

Without faults the median read takes 15-17 ms and the median write 22-24 ms, against 9-12 and 13-16 ms in the release, because
that commit paced every round. The median outage is 18-24 ms after a kill and 86-92 ms after a silent fault.
An idle replica uses 5.5-7% of a core, against 12-18% in the release (one run on one machine).

## Failover beside etcd and ZooKeeper

750 workers, which is an eighth of the [reference load](../../docs/reference/workload.md#the-reference-load), and 20 faults a run. etcd has its better route
for each fault: `leader` for a silent one, otherwise `follower`. The ratio compares the medians.

| Fault of the primary | lockcell | etcd, tuned | ZooKeeper, tuned | Ratio to etcd |
|---|---|---|---|---|
| None | 30, **33**, 34 | 25, **32**, 40 | | 1.03 |
| Killed | 25, **30**, 36 | 157, **190**, 2,271 | 7,963, **8,356**, 23,003 | 0.16 |
| Silent | 78, **79**, 85 | 195, **223**, 251 | | 0.35 |

Without faults lockcell used 2.7-2.8 cores and etcd 5.0-5.5.

## Peak throughput

Operations a second with a p99 under 50 ms, from 256 workers on 10,000 files of 256 bytes. The search has steps of a factor of 1.4.
Each lasts 5 s, so one latency spike lowers its result.

| Operation | lockcell | etcd, tuned for throughput | ZooKeeper, tuned | Ratio to etcd |
|---|---|---|---|---|
| Linearizable reads | 160,000, **160,000**, 226,000 | 4,000, **32,000**, 45,000 | 16,000, **23,000**, 32,000 | 5.0 |
| Durable writes | 14,000, **28,000**, 40,000 | 8,000, **8,000**, 11,000 | 2,800, **5,700**, 8,000 | 3.5 |

## Interfaces

Median latency in milliseconds of sequential requests to a local cell, from one run of `lockcell-bench breadth` at commit
`afb0673`. Each CLI call starts a process and connects, so use `import` and `export` for many files: they took 34 s and 121 s for a million.

| Operation | Go client | HTTP | CLI |
|---|---|---|---|
| Read 256 B | 0.9 | 1.4 | 20 |
| Read 256 KiB | 1.3 | 2.2 | 23 |
| Overwrite 256 B | 2.4 | 3.3 | 17 |
| Overwrite 256 KiB | 5.4 | 6.0 | 25 |
| List 1,000 files | 2.9 | 3.9 | 21 |
| Acquire | 1.9 | 2.7 | |

## Shard groups

`lockcell drill run shard-fleet --set files=100000 --set shards=N` replaces 6,000 workers in 30 s, doubles and halves the shard count and
crashes 1% of the workers. The reference load runs beside it, and the primary is killed every 3 s. The five replicas and all workers
shared **one 32-core machine**, so these latencies include no network. The first row is from commit `be5e23c`, and the second
from `02cdccc` with `--set resize_faults=7`.

| Shards | Unowned time of a planned move, p99 in ms | Longest time after a crash, s | Until all new shards have owners, s | p99 of requests |
|---|---|---|---|---|
| 20,000 | 23, **25**, 27 | 11.8, **12.2**, 12.2 | 1.5, **1.5**, 1.8 | 22, **23**, 25 |
| 200,000 | 49, **50**, 51 | 12.0, **12.4**, 12.5 | 8.5, **8.7**, 8.8 | 46, **49**, 53 |

Every run passed the drill, and its replacement moved each shard once.

These drills miss some of their expectations. Each row is one run, and the journal has [the causes](../decisions/mass-takeover.md).

| Drill | Machines | Result | p99 of other clients, ms |
|---|---|---|---|
| `shard-recovery`: 1,000,000 shards on 60,000 workers | Five 8-core voters and 24 gateways | The first assignment takes 17.8 s. After a third of the workers crash, all shards are served within 12.5 s | 55 and 78 |
| `zone-loss`, with 200,000 files | The same | Shards are served within 14.5 s at p99, and all within 15.6 s | 802 |
| `mass-expiry`: a third of 400,000 sessions crash | 12 cores of one busy machine | Their locks move within 12.4 s | 179 |

With the workers of `6bbbd85` and 20,000 shards, a planned move took 8.3 s at p99 and a crash up to 12.1 s. Each shard moved 1.10 times,
and the p99 of requests was 571 ms. That is one run with an earlier server on several virtual machines, so it is only roughly comparable.

## Mirrors and publishing

`lockcell drill run mirror` publishes four files of 1 KiB about once a second to 6,000 Go [mirrors](../../docs/guides/mirrors.md), beside the reference
load and on its machines. In one run, a mirror had the update after a median of 91 ms and a p99 of 190 ms, and the p99 of the
reference load was 74 ms.

These times are for a local cell of three replicas on 8 cores. The CLI's are medians of three runs at commit `1b26fd4`. The others are
from `0c7c054`: one run of `go test ./client -run NONE -bench Snapshots`, and the medians of `FULL_SIZE_TESTS=1 pytest -s -k timings`.

| Operation | Go client | Python | CLI |
|---|---|---|---|
| Read 128 files at one revision | 1.3 ms | 3.1 ms | 21 ms |
| Start a mirror of 100,000 files | 0.36 s | 0.92 s | 5.9 s |
| Read that mirror linearizably | 1.2 ms | 2.0 ms | |
| Write one file and see it in that mirror | 2.7 ms | 19 ms | 0.84 s |
| The same in a mirror of 2 files | 2.3 ms | 6.5 ms | 24 ms |
| `import --atomic` of 128 new files | | | 46 ms |
| `import --atomic --prune` of 100,000 files, one changed | | | 2.4 s |
| `export --from-backup` of 100,000 files | | | 12 s |

## Operations at their limits

The longest call of an unrelated client, in milliseconds, while one operation runs at its documented limits. The target is
about 50 ms, which several operations exceed. The last column is the most that a replica's resident memory grew.

| Operation | Three runs | MiB |
|---|---|---|
| None | 12, 12, 11 | 15 |
| Close 24 sessions, each with 32,768 locks and files | 67, 59, 59 | 122 |
| Expire 24 such sessions, with lock-delays | 96, 60, 63 | 125 |
| Close one such session, with 1 KiB paths | 72, 112, 71 | 117 |
| Close one such session, with 1,000 watches | 74, 78, 83 | 97 |
| Expire 40,000 sessions | 46, 48, 30 | 102 |
| Grant a lock to 100,000 shared waiters | 23, 19, 23 | 67 |
| Read a lock with 100,000 claims | 20, 16, 15 | 154 |
| List the largest pages | 42, 34, 17 | 21 |
| Commit the largest transaction | 67, 74, 66 | 191 |
| Renew 16,384 sessions | 20, 11, 12 | 33 |
| Set and list 3,000 access rules | 22, 33, 23 | 82 |

These are runs of [`test/limits`](../../test/limits/doc.go) at commit `ff19435`:
`taskset -c 0-7 go test ./test/limits -run NONE -bench . -benchtime 1x -timeout 30m`. The three replicas and all clients of a
cell shared 8 cores, and four cells ran at once on one 32-core virtual machine with one disk. Its host was contended: the
virtual CPUs waited for 12%, 6% and 1% as long as they ran. Removing the 40,000 sessions took 2.6-2.8 s, and closing the
24 sessions 33-37 s.

In `test/overload` at commit `32a39c9`, 4,000 connections read a lock with a 1 MiB description from one replica on 16 cores. The
longest unrelated call took 32, 33 and 41 ms beside HTTP readers, 34-37% of whose reads were refused, and 96, 142 and 73 ms beside
readers of the client protocol, of whose reads 7-8% were.

## Bursts

One client writes and then reads all files, while an unrelated client makes steady calls. These are three runs of
`taskset -c 0-7 go test ./test/limits -run NONE -bench Bursts -benchtime 1x` on 8 cores of the [large machine](#on-one-large-machine): Go and the CLI at commit `eaea2c0`,
and the others at `ef4296c`, while other tests used its disk. Python's threads are [limited by the GIL](../decisions/python-speed.md).

| Interface | 20,000 files of 100 B (s) | Longest unrelated call (ms) | 1,000 files of 256 KiB (s) | Longest unrelated call (ms) |
|---|---|---|---|---|
| Go client | 0.5, **0.5**, 0.6 | 18, **19**, 25 | 2.0, **2.2**, 2.5 | 36, **37**, 42 |
| HTTP | 2.2, **2.5**, 2.6 | 20, **20**, 65 | 3.9, **4.0**, 4.1 | 49, **70**, 91 |
| Python, 32 threads | 11.2, **11.3**, 11.6 | 39, **52**, 65 | 4.1, **4.2**, 4.2 | 40, **53**, 54 |
| Python, asyncio | 5.8, **6.0**, 6.2 | 9, **9**, 15 | 4.2, **4.6**, 4.6 | 43, **44**, 46 |
| CLI | 3.4, **3.4**, 3.7 | 11, **12**, 13 | 2.7, **2.8**, 2.8 | 35, **41**, 52 |

## Standby members

This is one run of `lockcell drill run region-loss` at commit `af0cfe4f`, on 12 shared cores of the [large machine](#on-one-large-machine): the reference load, five voters,
and three [standby members](../../docs/operations/standby-members.md) at a round trip of 70 ms.

| Figure | Result |
|---|---|
| Lag while the primary is killed 10 times | p50 34 ms, p99 43 ms, at most 77 ms |
| Lag in the whole run, with the start of the fleet | At most 320 ms |
| Lost when all voters stop | 59 writes, acknowledged within 31 ms |
| From the start of `promote` to the first answer | 6.2 s |
| To the first grant, with `--grant-delay 0` and leases of 12 s | 17.8 s |

## On one large machine

These runs shared **one 32-core virtual machine** and its disk. They have no tunnel and a round trip far below 1 ms, so
[the reference load](#the-reference-load) remains the figure for separate machines. [`bench/namespaces.sh`](../../bench/namespaces.sh)
gave each replica four cores and a network namespace, and the generators the other 12 cores.

Commit `a4ad2a4` and the release ran alternately, each with its own client:
`bench/namespaces.sh BINARY rookline --set load=RATES --set fault=FAULT --set faults=N`. A run without faults lasted 15 s (`faults=5`).

| Rates | Fault of the primary | lockcell | Cores | Release `6bbbd85` | Cores |
|---|---|---|---|---|---|
| Reference | None | 18, **18**, 18 | 3.6-3.9 | 5, **5**, 10 | 8.4-9.0 |
| | Killed 10 times | 19, **19**, 26 | 3.2-3.9 | 8, **8**, 18 | 7.4-8.4 |
| 5 times | None | 40, **45**, 73 | 8.2-9.0 | 42, **52**, 257 | 12.6-14.0 |
| | Killed 20 times | 49, **52**, 126 | 8.1-9.2 | 249, **284**, 2,472 | 10.6-11.8 |

On loopback with the same cores, the floor had a p99 of 5.3, **5.3** and 6.7 ms with 1.8-1.9 cores, and at 5 times the rates 5.8, **5.9**
and 5.9 ms with 3.2-3.4 cores.

- At the reference rates the release is faster and uses about twice the CPU. The median request takes 10-11 ms against its 1-3 ms,
  because that commit paced every round.
- The host was contended in the first repetition, which gave the highest p99 of every figure in the table. The virtual CPUs waited for
  20% as long as they ran with the release and 10% with lockcell, against at most 0.5% in all other runs of this section.
- Latency includes the generators' lag. Its p99 was under 3 ms at the reference rates. At 5 times it was 10-20 ms, and 31-76 ms in
  the first repetition.
- No run had a violation, a failed or unfinished operation or a healthy session in jeopardy. There were extra elections in
  one of lockcell's twelve runs (contended, with kills) and in three of the release's. One of those three was fault-free, so it failed its drill.
- A replica's peak resident memory was 629-693 MB, against 662-1,064 MB in the release.

These drills ran in the same way at `043523b` or `afabd6a`, which have the same server and Go client as `a4ad2a4`. Every run passed.

| Drill, with a million files | p99 of requests | Other results |
|---|---|---|
| `rookline --set fault=silent --set faults=10` | 82, **82**, 83 | 3.7-3.8 cores |
| `shard-fleet` | 33, **37**, 37 | In each run, 26 ms for a planned move at p99, and at most 12.2 s after a crash |
| `mirror`, four runs | 29, 29, 31, 45 | An update took 93, 94, 95 and 110 ms at p99. The generators lagged by 4-6 ms |

## Method

`lockcell-bench` runs the same [drill](../../docs/reference/drill.md), with the same runner, [load generator](../../docs/reference/workload.md) and fault schedule,
against lockcell, etcd 3.7, ZooKeeper 3.8 and an echo server. [Benchmarks](../../bench/README.md) has the commands and the
settings of each system. lockcell had the default settings of its commit. `lockcell-bench table bench/results/COMMIT` prints
every run beside the peers. `import`, `export` and the cost of TLS were measured separately, before release `d790048`.

- Each replica had a 4-core virtual machine, and the workers three or four with 8 cores. Other guests of the hosts at times took
  a fifth of a replica's CPU, and more of a generator's. The network was a tunnel in user
  space, with a round trip of 2-4 ms, which used about 0.9 of a replica's cores at the reference load. An fsync took
  0.2-0.3 ms. A mutation needs three round trips and one fsync, so its lower bound there is 6-12 ms.
- The load is open loop. Latency runs from the intended send time and includes retries. A failed or unfinished operation
  counts as infinite.
- lockcell, etcd and ZooKeeper sync every write on a majority and serve linearizable reads. Only lockcell uses TLS and
  access rules (about 0.5 cores of the cell's CPU), deduplicates retries and has its history checked.
- The echo server answers each operation with one round trip and stores nothing, which gives the floor of the generator
  and the network.
- Each of the three repetitions had its own machines, and ran every system on them with one seed.
- After 5 s of warm-up, the primary fails every 3 s and is repaired 1 s later. A pause lasts 10 s and starts every 6 s.
