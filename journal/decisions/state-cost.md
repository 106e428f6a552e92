# The cost of the state machine and its store

**Problem.** Every replica applies every mutation. On 4-core VMs at the reference load, Pebble's `Get` took 11 to 17% of the cell's
CPU time and `Apply` 15 to 19%. The aim was to make both several times cheaper. **The result is 1.4 to 2 times.**

**Method.** `BenchmarkSteadyState` now has the mix of `rookline.drill` as one of four gateways sees it: 1,000,000 files, 46,000
sessions, an entry every 2 ms, new data, empty caches, every response checked. It is built without cgo, as releases are, and runs for
30 s with `GOMAXPROCS=4` on an otherwise idle 32-core AMD EPYC VM. Cores are those of the whole process, with the decoding of entries,
flushes, compactions, the GC and about 0.05 for the benchmark's timer. Figures are the median and range of three runs.

The variants of one comparison run **at the same time**. Alternating them misled once: the host's speed varied by 45% between runs, and a
neighbor that allocated 1.4 GB/s slowed the others.

## Together

| Load | Cores before | After | µs per command | µs per read | Resident MB |
|---|---|---|---|---|---|
| Reference | 0.30 (0.29-0.32) | 0.20 (0.19-0.22) | 15.7 to 10.8 | 19.4 to 10.8 | 264 to 214 |
| 5 times | 0.75 (0.75-0.79) | 0.53 (0.52-0.59) | 10.6 to 6.8 | 12.2 to 6.7 | 440 to 267 |
| Reference, 400,000 sessions | 0.55 (0.53-0.61) | 0.27 (0.26-0.29) | 9.0 to 6.4 | 19.7 to 10.7 | 652 to 546 |
| 120,000 writes/s to 10,000 files | 0.64 (0.62-0.66) | 0.60 (0.58-0.64) | 4.7 to 3.5 | | 179 to 136 |
| 55,000 reads/s of 10,000 files | 0.25 (0.25-0.28) | 0.29 (0.29-0.34) | | 2.9 to 3.2 | 71 to 49 |

The last row is a loss. Its reads all hit the cache, before and after; we suspect that the smaller heap is collected more often, but did not test
that. The row above it writes 12 instead of 5 MB/s, because overwritten values now count toward a flush.

## Each part by itself

Each row compares the code of that moment with and without one part, at 5 times the rates unless it says otherwise.

| Part | With it | Without it | Decision |
|---|---|---|---|
| Direct lookups, against Pebble's `Get` with 32 MiB of blocks | 0.53 (0.49-0.59) cores, 76 MB/s allocated | 0.69 (0.63-0.75), 122 | Added |
| One renewal record for each entry, 400,000 sessions | 0.32 (0.27-0.35) cores, `Open` 416 ms | 0.42 (0.41-0.48), 711 ms | Added; 0.01 cores with 46,000 sessions |
| Flush after 10 s instead of 2 s, reference load, 40 MiB buffer | 0.19 (0.19-0.20) cores, 2.1 MB/s written | 0.24 (0.23-0.25), 4.1 | Added |
| Indexing a batch's writes together, 120,000 writes/s | 4.8, 3.4, 4.7 µs per command | 5.2, 3.7, 5.1 | Added |
| Hashes of recent lock history chunks | 7.2, 6.2, 6.9 µs per command | 7.9, 6.6, 7.2 | Added |
| Level 0 of 10 tables and a base level of 64 MiB, against 4 and 16 MiB | 0.59, 0.49, 0.53 cores | 0.59, 0.55, 0.56 | Added; 30 s hold few compactions, so this is uncertain |
| Value cache | 0.62 (0.58-0.66) cores | 0.64 (0.61-0.67), 70 MB less | Kept only for the next row |
| Value cache, 55,000 reads/s of 10,000 files | 4.7, 3.3, 4.7 µs per read | 10.3, 7.7, 10.3 | Kept |
| Prefetching sessions, 400,000 of them | 9.7, 6.6, 9.3 µs per command | 11.1, 7.1, 10.6 | Kept; 2 to 4% with 46,000 |
| Block cache of 32 instead of 8 MiB | 0.62 (0.59-0.66) cores | 0.62 (0.58-0.66) | Reduced to 8 MiB |

The pending table, the two record caches and the parallel prefetch were removed in one step with the new buffer, and **not measured separately**.
With direct lookups switched off, the new code takes 9.4 µs per command against 10.6 before, so they are not missed. The prefetch may
have helped with a cold page cache, which no run had.

**Direct lookups.** A miss in Pebble's `Get` took 30 to 40 µs, of which the two `pread` calls were a fifth. Each write of the buffer is now
a flush, so Pebble's files are the whole base state. `pebblestore/lookup.go` searches them with Pebble's exported block decoders, from
filters and indexes that stay in memory, into a reused buffer. It leaves range deletions and every error to Pebble. The price is 400 lines that
know the column numbers of a pinned file format, so the storage code has not shrunk. The first version also left large tables, and files
beyond the descriptor budget, to Pebble: with 10,000,000 files that took 1.8 cores, against 0.79 (0.75-0.86) now.

**One buffer.** A write passed through the pending table, the batch, the buffer and a record cache. It is now appended once to a log whose
readers ignore everything after the last commit. A flush needs no pause: a batch that is open at that moment repeats its writes in the next
buffer. Since overwritten values take space, the buffer's size also bounds the replay after a crash, which a fixed interval did not: at 120,000
writes a second, the last second took 0.5 s to replay. A buffer of 40 MiB took up to 0.6 s, so it has 24 MiB, which took up to 0.33 s.

**Renewals.** Three designs were rejected by reasoning:

| Design | Why not |
|---|---|
| Serialize sessions, locks and results at each flush | Stalls `Apply` for tens of milliseconds with 400,000 sessions, and views, backups and the digest would no longer show one log index |
| One record for 16 sessions | Each renewal reads and rewrites 200 bytes |
| A log of renewals, dropped by age | Must keep two leases of renewals, millions of which `Open` would read |

A record is instead deleted when it is no session's latest. One slow renewer keeps its whole record, for at most its lease and one extension.
Results cannot use this, because an idle session would keep a record for ever.

**The log** wrote each message of a sync separately, and each new commit index. It now makes one write for each sync. That gain was not timed.

## In a cell

`rookline.drill` on that one VM, with 1,500 workers, 200,000 files, 4 kills and `serve.gomaxprocs=4`. All finished runs passed their checks.

| Load | Median time until a killed replica is ready (ms) | Peak resident MB |
|---|---|---|
| 102,000 operations/s, 40,000 sessions | 1,155, 1,116, 1,010 | 664, 505, 481 |
| 20,500 operations/s, 400,000 sessions | 1,204, 992; a third run hit our limit of 80 s on a contended host, and its output was not kept | 883, 909 |

Both miss the aim of 1 s, and the second that of 768 MB.

## No gain

| Attempt | Result |
|---|---|
| Huge pages for the value cache | Reads 6% faster, total within the noise, 38 MB more at the reference load |
| A value cache of 128 MiB | 2%, for 60 MB |
| Blocks of 2 KiB | Commands 10% slower, less background work, 3% in total |
| Level-0 tables of 32 MiB; syncing every 1 MiB | Within the noise |
| A base level of 256 or 512 MiB | As 64 MiB; both compacted about 240 MB of tables in 80 s |

## Compactions and flushes

On the cluster, compactions took 12% of the CPU time and flushes 4 to 6%, in bursts. We ran 120 s of the benchmark's mutations at 5 times
the rates, without reads or sleeps, and with temporary counters. Each flush waited for the compactions. The machine was overloaded, so
only counts are reliable.

A flush occurs every 1.3 s and has about 43,000 keys: 17,000 results, 14,000 file records, 6,000 of lock history, 4,000 locks, 1,400 renewals
and 700 of watch history. But **file records are 77 to 80% of the keys that compactions write**, and results and lock history 5 to 6% each.
Overwrites are scattered over all files, so separating the short-lived ranges cannot help much. Each figure is one run of 80 flushes:

| Setting | Millions of keys written by compactions | Decision |
|---|---|---|
| Current | 6.5, 6.8 | Kept |
| Tables split at `d`, `g` and `i` by a span policy | 6.4 | No gain, for twice the tables per flush |
| That with 20 sublevels, and without multilevel and tombstone compactions | 4.8 | See below |
| That with tables of 2 and 4 MiB in the upper levels | 5.2 | Worse than the previous row |
| A second compaction only from 20 sublevels (`L0CompactionConcurrency`) | 7.1, 7.3 | See below |
| That without multilevel compactions | 8.3 | Worse |
| That limit and a base level of 256 MiB | 11.6 | Worse: the file metadata is rewritten with level 0 |
| A base level of 256 MiB, 20 sublevels, a second compaction from 40 | 4.7 | See below |

Twenty sublevels (`level0Threshold` 40) halve the number of bursts, but each is larger, and lookups and `Open` search twice as many tables.
Pebble starts a second compaction at 10 sublevels, where the first one starts too: two ran during 15% of the compaction time, and
almost never with the higher limit, which wrote 9% more keys. Neither was adopted, because their effect on latency and restarts is unmeasured.

| Added | Gain by itself |
|---|---|
| Prefetching the records of a flush | CPU time of the sort in `BenchmarkSortWrites`, alternating: 1.41, 1.29, 1.41 s to 1.14, 0.98, 1.02 s; of the copy: 0.81, 0.75, 0.80 s to 0.76, 0.70, 0.68 s. Reverted: it read bytes that a batch was still writing |
| No lookup of a history chunk before the lock's ring is full | Up to 16 lookups of absent keys per lock and generation. All chunk lookups took 0.8% in a cluster profile; the benchmark cannot resolve the gain |

Allocation was left alone: in the cluster's profiles, no single call site exceeds 0.6% of the CPU time.

## What remains

At 5 times the rates, `Apply` takes 0.20 cores, reads 0.13 and everything else 0.20. No function dominates `Apply`; its profile is spread over the first
access to each session, lock, claim and buffer slot, so it seems bound by cache misses. A read's largest part is the two `pread` calls for a file
that this replica has not read before, which no cache saves. Decoding an entry is a tenth of `Apply`, and the lock history a fifth.
An idle cell still syncs its log for every renewal entry, which only the proposer can change.
