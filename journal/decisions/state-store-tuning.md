# Pebble's settings for the state

**Problem.** The state holds a million incompressible files in a process that is killed every few seconds. Flushes and
compactions compete with requests for four cores, and a compaction that is longer than a process's life never completes.

**Method.** `BenchmarkState` with 1,000,000 files (0.9 GB), one run for each setting. Other work held the 8-core VM at a
load average of 20 to 150, so only bytes and file counts are comparable, and CPU time roughly.

| Separated values | Table size | Write amplification of the preload | CPU | Tables + blob files |
|---|---|---|---|---|
| None | 8 and 16 MiB | 4.3 | 38 s | 66 + 0 |
| From 1,024 B | 8 and 16 MiB | 2.1 | 21 s | 62 + 174 |
| From 256 B | 4 MiB | 1.4 and 1.6 (two runs) | 18 and 22 s | 259 + 281 |
| **From 256 B** | **8 and 16 MiB** | 1.4 | 17 s | 85 + 131 |

**Choice.** Values are separated from 256 B, which leaves 140 MB of tables to compact, against 376 MB from 1,024 B. Tables
of 4 MiB were meant to keep compactions short, but Pebble counts the referenced blob bytes toward that size, so they
held 0.5 MB each and outnumbered the file cache. Nothing is compressed.

Flushing every 3 s instead of every second saved no measurable CPU under the reference writes (5.7 s against 5.3 s in
20 s), and a process that lives for 2 s would never flush. The interval is 1 s.

With the store stopped as by SIGKILL after every 2 s of reference writes, 15 times, level 0 stayed within 3 sublevels.
Opening and closing the directory then took 69 ms. That run's preload had a write amplification of 1.7.

Pebble's own stall for a deep level 0 is disabled, because it never ends if compactions fail. `Commit` waits instead,
above 48 sublevels, and stops waiting at a failure.

`state-store-speed.md` later changed the flush interval, the separation threshold and the memtables.
