# CPU time and disk writes of the state

**Problem.** At the reference load on 4-core VMs, a replica spent 25% of a core in `Apply`, 22% in Pebble's `Get` and 20%
in flushes and compactions, and wrote 20 to 70 MB/s for 2.5 MB/s of data. Ten times that load has to fit the same machine.

**Roofline.** On the development VM, a dependent load takes 0.22 µs in 16 MiB and 0.44 µs in 128 MiB, and a page fault
2.4 µs. A mutation follows about 12 such loads, or 4 µs; a cached read about 4, or 1.5 µs. A read from the page cache needs
one or two `pread` calls, about 8 µs. With Zipf popularity over a million files, about a fifth of the reads in a process's
first 30 s are the first of their file, and no cache saves those. At ten times the reference rates (55,000 mutations and
37,500 reads a second on one replica) that gives about 0.45 cores with the flushes, and 12 MB/s of surviving writes.

**Method.** `BenchmarkSteadyState`: 1,000,000 files, 46,000 sessions, `GOMAXPROCS=4`, every response checked. Each variant
was preloaded once; a patch then reopened its directory for three runs of 30 s, so caches start empty. Variants ran side by
side on an otherwise idle 32-core AMD EPYC VM, old and new ones alternately. The newer ones had more neighbors (12 against
5), which counts against them. Figures are medians, with ranges. Cores include about 0.1 for the benchmark's own timers.

| Each row adds one change | 10x: cores | MB/s | µs/mutation | µs/read | 1x: cores | MB/s |
|---|---|---|---|---|---|---|
| Start: a drain into the memtable every 100 ms | 2.16 (2.15-2.37) | 59 (55-66) | 8.1 | 14.2 | 0.49 (0.49-0.51) | 10.5 |
| Cache of single values | 2.06 (1.98-2.20) | 55 (52-62) | 8.0 | 11.0 | not run | not run |
| Fewer keys for locks | 1.75 (1.62-1.81) | 43 (32-47) | 7.7 | 10.7 | 0.41 (0.40-0.43) | 6.3 |
| One drain for each flush, no memtable | 1.52 (1.47-1.55) | 31 (24-36) | 8.7 | 11.1 | 0.44 (0.43-0.48) | 7.4 |
| Overlapped cache misses; 128 KiB file writes | 1.44 (1.42-1.51) | 31 (30-44) | 8.2 | 11.0 | 0.42 (0.42-0.47) | 7.6 |
| Flush every 2 s, one-level index, no last-level filter, blob depth 128 | 1.33 (1.31-1.37) | 23 (20-23) | 8.2 | 10.7 | 0.40 (0.40-0.42) | 4.5 |
| Values separated from 96 B | 1.30 (1.30-1.33) | 20 (19-21) | 8.1 | 10.5 | 0.38 (0.37-0.45) | 3.0 |

- **The cache** (`kv.Cache`) was expected to be the largest gain and is not: hot files were already cheap in Pebble. A miss
  costs 35 to 40 µs, spread over opening an iterator for each level, the block cache and `pread`.
- **Lock keys.** Each history event was a key, and each claim left a tombstone under a new key. Now eight events share a
  key, and successive holders reuse one. Retaining 128 events costs 16 keys and about 6 KB for a busy lock, so it stays.
- **No memtable.** Skip-list insertion was half of a drain. Pebble flushes a batch of half a memtable as it is, so the
  memtable is 1 MiB and the buffer holds a whole interval. Views overlay the buffer, so listings and the end of a session no
  longer wait for a drain. The price is 1 µs for each mutation (2 µs at 1x, where this step alone loses), because the larger
  hash table misses the CPU's cache, and 90 MB at 10x; at 1x it saves 55 MB.
- **Overlapped misses** load the sessions and index slots of a batch in short loops: 0.5 µs for each mutation. The larger
  file writes act only in the background, where their gain (0.62 to 0.59 cores) is within the noise.
- **The settings**, one at a time: the 2 s interval took 1x from 7.6 to 5.3 MB/s; the index and filter changed nothing
  measurable; blob depth 32 against 128 wrote 25 (24-35) against 19 (18-27) MB/s at 10x.

A second series, with 13 new variants against 4 old ones at a time and some CPU steal on the new side:

| Load | Start: cores, MB/s, resident MB | Now |
|---|---|---|
| 1x | 0.50, 10.4, 309 | 0.48, 3.8, 304 |
| 10x | 2.24, 51, 393 | 1.47, 19, 519 |
| 5x, uniform keys | 1.58, 32, 372 | 1.38, 12, 505 |
| 1x, 400,000 sessions | 0.90, 12.2, 644 | 0.76, 6.3, 771 |
| 1x, 10,000,000 files | not run | 0.67, 3.9, 378 |

**Restart.** `Open` took 0.9 s with 400,000 sessions on the idle VM, two fifths of it in cache misses of Go maps. It now finds
sessions in a sorted slice, fills the maps in loops of their own, and scans locks beside sessions. In three pairs of
`BenchmarkOpen` at a load average of 70, its CPU time fell from 2.06-2.10 to 1.11-1.16 s, and its wall time from 1.7-2.3 to
0.8-1.2 s.

**What failed or was rejected.**

| Attempt | Result |
|---|---|
| Base level of 128 MiB, with tables split between kinds of keys | 49 against 31 MB/s in one run: hot keys are rewritten with a larger level |
| Base level of 48 MiB, multiplier 5 | 1.29 against 1.33 cores; not taken, since a large state gets more levels to search |
| Blocks of 2 or 1 KiB | Reads unchanged, 5 to 8% more CPU |
| 112 MiB of values and 48 MiB of blocks | Reads unchanged, mutations 5% slower |
| Half the level-0 threshold | Reads 4% faster, 4% more CPU in total |
| No read-triggered or tombstone compactions | No change |
| Flush every 4 s, half the level-0 threshold | 0.37 against 0.40 cores at 1x; not taken, since a restart applies twice as much log |
| Pooled Pebble iterators instead of `Get` | The prototype's runs failed and were not investigated; no figure |
| Huge pages for the caches | In a microbenchmark a load took 0.22-0.30 instead of 0.44 µs, but a first fault up to 8 ms |
| Low-priority threads for compactions | Not built: a descheduled thread can hold Pebble's mutex or delay a garbage collection for all |

**Open.** The total is three times the roofline: a third each for `Apply`, read misses and background work. At 1x every call
finds the CPU's caches cold, so a mutation takes 20 µs and the CPU gain is small. The p99.9 of one `Apply` at 10x is still
4 to 6 ms; its cause is unknown. With 10,000,000 files a read takes 57 µs, and the state's 1,300 files exceed the 500 that
stay open. The effect on the log's sync latency was not measured.

`file-count.md` later shrank the block cache.
