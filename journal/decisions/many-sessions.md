# Restart and tail latency with 400,000 sessions

**Problem.** With the primary killed every 3 s and restarted 1 s later, the p99 was 40 ms with 40,000 sessions and 628 ms
with 400,000. There is a threshold at a restart of 2 s. Below it, the restarted replica is ready at the next kill and wins the
election, since it has the fewest clients, and two replicas alternate. Above it, a replica with clients wins, and tens of
thousands of lock waits move to other gateways at each failover.

**Wrong guesses.** The state was not a heap of pointers; it already lay in slabs. Nor was loading it most of the restart.
Applying one second of log took 0.3 s, and a restarted replica has about 3 s to apply: what it had not flushed, its second
of downtime, and the time of the load.

**Roofline.** The load reads 1.6 million keys and the older versions of the leases, which costs 0.57 s of CPU inside Pebble,
and maps 150 MB, about 0.1 s. On four cores that is 0.17 s. A second of log has 100,000 renewals of three cache misses each and
5,500 mutations of 4 µs: 0.05 to 0.15 s, depending on how many of the misses overlap.

## Each change

A throwaway test opened a copy of a killed replica's directory (400,000 sessions, 200,000 files) in a new process with
`GOMAXPROCS=4`, and applied its last 1.7 s of log. All variants ended with the same checksum. They ran in turn, five times,
on a busy 8-core VM, so the table has CPU time in ms, as median (range), and small differences mean nothing.

| Each row adds one change | `Open` | Log | Heap (MiB) | Peak resident (MiB) |
|---|---|---|---|---|
| Start | 1,924 (1,633-2,128) | 719 (626-946) | 203 | 498 |
| Hash tables of references instead of Go maps | 1,840 (1,691-1,971) | 683 (622-793) | 189 | 447 |
| One timer for 32 sessions, one copy of each principal | 1,806 (1,627-2,020) | 678 (603-688) | 172 | 446 |
| Batches of 4,096 records; leases skip the pending writes | 1,915 (1,787-1,989) | 559 (548-683) | 162 | 375 |
| Four scans at once, joined without searches | 1,525 (1,358-1,719) | 528 (509-534) | 162 | 359 |
| Prefetch while an index is built | 1,434 (1,273-1,673) | 517 (464-545) | 162 | 360 |
| `MADV_POPULATE_WRITE` for the loaded tables | 1,154 (1,072-1,195) | 507 (475-556) | 162 | 361 |
| Prefetch the sessions of one entry, not of a batch | 1,170 (1,103-1,221) | 506 (479-593) | 162 | 360 |
| The write-behind tables double, and rehash in order | 1,137 (1,109-1,247) | 460 (392-515) | 165 | 352 |
| Prefetch 128 sessions at a time | 1,109 (1,046-1,241) | 372 (348-432) | 165 | 355 |

- **The hash tables alone gained no time.** One miss instead of three should have, but a probe reads a new page before it
  writes it, which costs two page faults. They pay off with populated pages, and because a slot can be prefetched.
- **Prefetching helped only in small windows.** With thousands of sessions, the lookup after the prefetch was as slow as
  without it. The likely cause is the TLB, whose misses are expensive in a VM; no hardware counter was read.
- **The timers** do not show here, because none is due soon after a load. In a profile of a running replica, the old heap
  took a fifth of `Apply`.
- **Lock waits** now keep two objects and two map entries instead of six and three. That was not measured by itself.

## Together

`drill run rookline --set files=200000 --set faults=8 --set serve.gomaxprocs=3`, built without cgo, on an otherwise idle 32-core
VM. Old and new alternated; these are all runs.

| Sessions | Version | p99 (ms) | Median restart (ms) | Cell CPU (cores) | Peak memory (MB) |
|---|---|---|---|---|---|
| 400,000 | `b953177` | 80, 494, 83 | 3,086, 2,194, 2,353 | 8.9, 8.7, 8.7 | 1,655, 1,575, 1,658 |
| 400,000 | `29669f9` | 24, 15, 17 | 1,359, 1,281, 1,285 | 8.5, 8.2, 8.4 | 1,099, 1,107, 1,067 |

`29669f9` also has a block cache that is 64 MiB smaller, which explains up to 135 MB. The second run of `b953177` had the verdict
`failed`, and its cause was not kept.

## Rejected

| Option | Reason |
|---|---|
| Huge pages for the loaded tables | Half the page faults, but 1,415 against 1,434 ms |
| At most 2,048 reads of lock waits in flight (`6d4d4c5`) | In the outage drill below, the p99 stayed above 100 ms for 12.6, 11.4 and 12.0 s, against 13.8, 15.0 and 12.0 s. That is within the spread, and the queue can delay a new wait |
| A lower `GOGC` | Not run. A collection marked for 20 to 170 ms, partly in the goroutines of requests, so more of them would cost p99 |
| One stored record for each renewal command | Not built. It would remove most of the flushed keys, but changes the stored format and the checksum |
| An image of the slabs on disk | Not built. It is a second stored format, and would save at most the 0.6 s of the load |
| A flush every second | Not run. It would save about 0.1 s of a restart, and costs CPU all the time |

**A bug.** On an overloaded machine a restarted replica won an election while it was still applying its log, and reported
ready at an old revision, because a primary's view never lags. No read was wrong, but the checker counts it against P8. The
status now waits until the admission entry is applied.

**An outage.** That overloaded run, before these changes, had three replicas and 1,500 workers on eight busy cores. Slow
restarts cost it the majority; it then served almost nothing for 70 s and lost its sessions. The cause was not isolated. A similar
drill at `114c8a4`, which also paces clients, ran on five cores and killed two of the three replicas for 2 s. It lost no
session in three runs.

**Open.** `Open` takes about 0.45 s, half of it in Pebble's iterators. The effect of these changes with 40,000 sessions was not measured.
