# What every member pays for the log

**Problem.** At ten times the reference rates a gateway used 1.7 cores, of which applying the log took 31% and flushing it 20%. Its threads waited for a core
40% of the time, so reads waited for the applier.

**Result.** In the benchmark, apply and flush together fell from 0.64 to 0.36 cores on a gateway, and to 0.44 on a voter. The aim was half, and apply is what misses it.

**Method.** `go test ./internal/core/state -run '^$' -bench SteadyState -benchtime 1x -rate-factor 10 -gateway-count 10 -round-interval 2137us`, with `-subscriber -huge-pages` for
a gateway. The AMD EPYC VM had a load average of 30 to 130 on 32 cores, and one binary varied by 30% within minutes. The versions of a comparison therefore ran at the same time on
one core each, and rotated. An interval of exactly 2 ms misleads the profiler, whose samples then hit one phase of the round.

| Three runs of 30 s | Apply, cores | Flush, cores (one profile) | Process, cores | Disk, MB/s | Resident MB | Replay after a crash, s |
|---|---|---|---|---|---|---|
| Before | 0.44, 0.45, 0.46 | 0.20 | 0.84, 0.84, 0.87 | 24 | 280-330 | 0.2-0.3 |
| Voter | 0.36, 0.37, 0.38 | 0.12 | 0.68, 0.69, 0.71 | 18-20 | 250 | 0.3 |
| Gateway | 0.34, 0.35, 0.36 | 0.06 | 0.57, 0.58, 0.61 | 10 | 490-530 | 1.4-1.5 |

The process also serves the gateway's reads and decodes the benchmark's input. The sums of the result are from one profile of each row.

At the reference rates a voter's process fell from 0.24 to 0.23 cores in three pairs. Its buffer now fills later, so the replay after the benchmark's crash took 130-138 instead of 39-72 ms.

## The limit

A small C program slept for 1.5 ms and then read 400 random bytes, as an applier does between two entries:

| ns for one read | Each depends on the last | Independent loads | Prefetch instructions |
|---|---|---|---|
| 1 MB, which the sleep has evicted | 265 | 34 | 20 |
| 256 MB | 650 | 92 | 86 |
| 256 MB of huge pages | 391 | 48 | 42 |

By a count from the code, a command touches about 25 cache lines that are cold, in sessions, results, locks, the write buffer and the entry. If all overlapped, that would be 1.2 µs. With
an estimated 1 µs of instructions and 0.6 µs of `pread`, the limit is about 2.8 µs, or 0.16 cores. Apply takes 4.7 to 6 µs.

## Each change by itself

| Change | Apply | Process | Runs |
|---|---|---|---|
| [Lock history in buckets](lock-history.md) | -13% | -10%, and 22% fewer bytes | One pair. The benchmark's locks all hit the former cache of heads, and those of a drill often did not |
| A write buffer of 128 instead of 24 MiB, for subscribers | +1% | -12%, and half the bytes | One pair; two more with 100 MB gave -9% and -14% |
| Prefetch instructions in the write buffer and the flush | -4% to +7% | -6% to +3% | Five pairs: **no gain by itself** |
| Also one prefetch for a whole entry and for the history's tails, and no index for a lock's only claim | 0 to -8% | -1% to -8% | Six pairs, against neither of the two |
| No implicit check for nil in `Slab.Get` | -3%, -7% | -1%, -4% | Two pairs |
| The last three rows together | -8% to -12% | -7% to -10% | Four pairs |
| Huge pages for the heap, for `--role gateway` | -10% to -12% | -9% to -10% | Four pairs; a fifth had -2% |

- **The check for nil.** Taking the address of an element through a pointer to an array makes the compiler load the array's first byte. Every access to a session, lock or claim thus missed the cache
  twice, and a prefetch waited for that load. An explicit comparison removes it.
- **Prefetch instructions** were expected to hide the misses entirely. They wait for the page walk, which is most of a miss in a virtual machine, so they are hardly faster than the overlapping loads that they replaced.
- **Huge pages** failed twice first. Advice for the heap's future addresses is lost when the runtime maps them, and gained 3-8%. `MADV_COLLAPSE` every second gained 15%, but single calls took 34 ms.
  Voters do not ask for huge pages, because a fault can take milliseconds.
- **Voters keep the small buffer,** because a killed primary must be back within a second or two.

## A full buffer

Under large writes the applier filled the buffer at once, and then stopped for the rest of a flush and its cleaning. It now waits after each commit, for as long as makes the free space last for one more flush.
`go test ./internal/storage/filestore -run '^$' -bench LargeWrites -benchtime 5s`, alternating:

| | MB/s | Wait of a small write: median, ms | p99, ms |
|---|---|---|---|
| Stop at a full buffer | 265, 266, 192 | 67, 67, 105 | 251, 263, 371 |
| **Wait in proportion** | 240, 239, 261 | 1.6, 1.6, 1.5 | 8.2, 8.2, 10.0 |

Cleaning on a goroutine of its own was the first plan. It would shorten the stop but not remove it, since a slow disk is the cause, and it needs a second writer of each partition. It was not built.
[An earlier attempt](log-budget.md#what-did-not-work) like this one was judged by the drill `large-writes` on one machine, which cannot show the gain: before this change its slowest 1% of locks spent
245 of 287 ms in the generator, and 4 ms in apply.

## Snapshots

An export now omits the garbage of each file of which that is a quarter or more. In `-bench Export`, it sent 187-193 MB instead of 229-238, for 178 MB of live records, and took 0.35 s of one core instead of 0.05.
That is about 7 ns for each byte saved, which is why files with less garbage are sent as they are.

A snapshot of 4.7 GB for 3 GB of files had been blamed on garbage. A store of a million new files has none, but 139 bytes for each file beside its content and metadata: three copies of the path, the metadata again, and two index slots.
Ten million files explain most of the difference that way, and this change does not shrink it.

## Not built

| Idea | Why not |
|---|---|
| One command for all renewals of a gateway | With the large fleet's 25,000 renewal commands a second, their execution was 0.004 cores and all decoding 0.02, once the decoder reused their messages. Each still needs its secret, its number and a result, so merging would save about 26 of 68 bytes, or 6% of the log, and at most 0.015 cores |
| No syncs on a subscriber | Starting the write-back was 5% of the flush before, and a subscriber now flushes every 5 s. It would need a check of all files after each crash |
| Skipping the results of other gateways' commands | A retry may arrive at any gateway, and the results are in the checksum |
| Decoding and file lookups on a second goroutine | They are a quarter of apply, but a gateway lacks cores, and a wake-up for each entry adds work |

## What stands in the way

The profile of apply is flat: file lookups 18%, prefetching sessions and locks 13%, the write buffer 14%, the lock history 9%, decoding 5%, events 4%, and no other part above 4%. Each is mostly page walks.
With only 1,000 files and sessions, a command still took three quarters as long, because the caches are cold again at every entry.
