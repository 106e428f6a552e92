# The file store replaces Pebble

## Problem

At 5 times the reference rates, the state machine and its store took 0.5 to 0.6 cores in `BenchmarkSteadyState`. In one profile of
28 s of CPU time, uncached reads took 7.8 s (a Bloom filter for each level, a block, then a blob block), the value cache about 2 s, and flushes
and compactions 6.5 s, on several goroutines at once.

## Options

Only the last was built. The others were rejected by estimate.

| Option | Why not |
|---|---|
| File contents in segments, behind one hash index, with Pebble for order and commit | Pebble still flushes and compacts a record for each file and all other kinds. Two stores must agree after a crash, and the index must be stored or rebuilt within the 1 s restart |
| A copy-on-write B-tree | 5,000 scattered files in each flush rewrite 10,000 pages |
| Sorted runs and shared value segments | Few syncs, but each partition refers to every segment. The liveness table has 500,000 rows at 10,000,000 files |
| Mapped files | No `pread`, but the pages count as resident memory, and a shortened file raises SIGBUS |
| **One append-only file for each key range, with a hash index in each table** | Chosen |

In the chosen design everything that is committed is immutable. Views and snapshots need no bookkeeping, no index can be stale, a
start reads only the manifest, and cleaning involves one file. It lies below `kv.BaseStore`, so records, checksums and backup files are
unchanged, and a replica converts its directory without the others. Its cost is one sync for each changed partition in each flush,
which is why partitions grow with the state.

Short-lived records got no mechanism of their own. Each kind has its own partitions, so results never merge with files, and a flush drops the deletion
of a key that no table has. The two records of a file stay: a listing compares them, and the change would alter the replicated checksum.

A snapshot for `1753e31` is built as a Pebble database in memory, 8 MiB at a time. A complete copy first would need disk space, and could
exceed the receiver's 30 s wait for the first byte.

## Results

`BenchmarkSteadyState` on a 32-core AMD EPYC VM, alternately, three runs of 30 s each. The three loads ran at the same time. The
benchmark's own decoding and timers are included.

| Measure | `1753e31` | File store and lean apply |
|---|---|---|
| Cores, 5 times the rates | 0.60, 0.52, 0.49 | 0.39, 0.32, 0.31 |
| Cores, reference rates | 0.25, 0.21, 0.18 | 0.15, 0.13, 0.13 |
| Cores, 400,000 sessions | 0.36, 0.33, 0.26 | 0.21, 0.18, 0.16 |
| µs for a read, 5 times | 7.2, 6.5, 5.5 | 4.4, 3.7, 3.6 |
| µs for a command, 5 times | 6.4, 6.2, 5.4 | 5.5, 4.7, 4.6 |
| Allocation; resident memory, 5 times | 76 MB/s; 262 MB | 47 MB/s; 206 MB |

In the profile of the slowest new run, flushes and cleaning took 0.065 cores, apply 0.15 and reads 0.095. File contents are not yet cleaned in 30 s.

Single runs at 5 times the rates, at a low priority on a busy 8-core machine, with every response checked:

| Run | Cores | Disk writes | Resident memory | Open | Longest apply |
|---|---|---|---|---|---|
| 10,000,000 files, 30 s | 0.55 | 12 MB/s | 433 MB | 72 ms | 6 ms |
| 1,000,000 files, 240 s | 0.47 | 13 MB/s | 254 MB | 46 ms | 66 ms, cause unknown |

On that machine, converting a million files took 11 s and gave 40 partitions, and a snapshot of them for `1753e31` took 12 s.

*Lean apply* decodes entries into reused messages, looks a file up once for each write, and prefetches locks and index buckets. The two
changes were not timed separately on a quiet machine. What remains is mostly cache misses and `pread` (0.044 cores). The lock history takes
0.03 cores, because each event rewrites its lock's head record, and each read still allocates its content.
