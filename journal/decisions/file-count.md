# What grows with the number of files

**Problem.** On five 4-core VMs, the p99 with kills was 37-78 ms with 200,000 files, 84-265 with a million, 74 and 195 with
three million and 279 with ten million. Replicas peaked at 727-823 MB.

**Method.** `BenchmarkSteadyState`, patched to reopen a directory that was loaded in the drill's order, with `GOMAXPROCS=4`
on a shared 8-core VM. Variants ran side by side, and only CPU time and memory are compared. One run of 40 s at the reference rates:

| Files | Cores in Pebble's `Get` | In compactions | µs for each read | CPU time to open the directory (ms) |
|---|---|---|---|---|
| 200,000 | 0.07 | 0.03 | 21 | 19 |
| 1,000,000 | 0.14 | 0.05 | 31 | 34 |
| 10,000,000 | 0.19 | 0.03 | 46 | 138 |

- **Read misses** grow with the logarithm of the count, since popularity is Zipf. A miss has no dominant part: `pread` is a
  fifth, and the rest is the block cache and one iterator for each level. Nothing was changed here.
- **Reopening files** was 6% of the replicas' CPU time in a profile from the time of the 279 ms. The descriptor budget has since
  ended that: with a limit of 20,000, all 1,200 files stay open.
- **Compaction debt** after the load was 0 bytes. That guess was wrong.
- **Page-cache misses** appear in no CPU profile. A trace with a million files had `pread` calls of 29 and 35 ms, during a
  stall of the disk. Locks delayed all reads and mutations of a replica by only 0.1-0.2 s in 10 s.

## The block cache

Hot values are cached above Pebble, so its cache mostly holds blocks that are never read again. Cores and peak MB:

| Load | 96 MiB | **32 MiB** | 16 MiB |
|---|---|---|---|
| 1,000,000 files | 0.40, 276 | 0.40, 209 | 0.41, 197 |
| 10,000,000 files | 0.46, 347 | 0.47, 267 | 0.47, 248 |
| 1,000,000, without cgo, as released | 0.46, 371 | 0.46, 241 | 0.46, 205 |
| 10,000,000, without cgo | 0.43, 435 | 0.41, 300 | 0.43, 267 |
| 1,000,000 at ten times the rates, three pairs | 1.55, 1.35, 1.31; 510 | 1.65, 1.50, 1.37; 413 | not run |

32 MiB costs nothing at the reference load and 5 to 11% of the store's CPU time at ten times that. The cache of values stays
at 64 MiB: half of it saved only 13 MB in 45 s.

## Pacing compactions: no gain

Compactions take a whole core for one or two seconds at a time. With ten million files on the VMs they averaged up to 0.3 cores
in the 10 s of the worst tail. Commit `1eee411` slowed them to a quarter of a core unless they had a backlog. `rookline.drill` at full size with
8 kills, on one 32-core VM with each replica pinned to 2 cores, alternating:

| | p99 (ms) | Peak resident MB |
|---|---|---|
| Not paced | 50, 26, 16 | 703, 663, 669 |
| Paced | 22, 57, 16 | 680, 727, 661 |

The pacing was removed. It was not tried with ten million files. In both variants, most spikes lay between the elections.
Garbage collection is the next suspect: a mark phase took 54 ms in the trace.
