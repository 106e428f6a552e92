# The Raft log: Pebble against segments

**Problem.** Each mutation and about three steps of each failover wait for one synced append. Pebble's write-ahead log
grows its file until it is recycled, so a sync also commits the file system's journal. Each entry is then written again by
a flush and a compaction, and `Open` replays and flushes the memtables.

**Options.** Both are built behind one interface and pass one test suite. `BenchmarkLog`, one run on an 8-core VM with
ext4, at a load average of 9 to 21 from other work, which dominates the tails:

| | Pebble | Segments |
|---|---|---|
| 2 KiB append and sync, p50 / p99 | 429 us / 8.0 ms | 188 us / 5.3 ms |
| The same while the state takes 20,000 files/s | 458 us / 6.8 ms | 175 us / 4.7 ms |
| 256 KiB append and sync, p50; throughput | 1,599 us; 111 MB/s | 494 us; 282 MB/s |
| Open with 1 GiB retained | 1,140 ms | 38 ms |

Pebble's open time is the mean of only three, the first of them directly after the bulk load.

**Design of the segments.**

- One `Append` is one record, so a commit index cannot survive without the entries that came with it.
- The next segment is created, filled and renamed in the background. A rotation costs one extra `fdatasync` and no
  directory operation. If the next segment is late, the current file grows.
- Each record states how much of the segment was synced when it was written. An invalid record is corruption if a later
  one says that it had been synced, and otherwise a torn tail. "A valid record follows" would be the wrong test, since
  unsynced blocks reach the disk in any order.
- A random salt starts each record. It makes recycled content invalid without erasing it, lets recovery find records
  behind a damaged length, and keeps a user's file from imitating a record.
- Recovery erases the torn tail, or a new record of the same size would revive the old record behind it. It also rewrites
  the records that may be unsynced, because Linux marks pages clean after a failed sync.

**What failed.** The first checksum did not cover the salt, on the reasoning that it is compared anyway. But the prologue
defines the salt: one flipped bit there made the newest segment look empty, and three synced entries vanished without an
error. The bit-flip test found it.

**Choice.** Segments. In the drill at the reference load, one run each, they lowered the median write latency from 19.2 to
15.6 ms and the p99 from 48 to 44 ms, at equal CPU. Commit 92be491, "Remove the Pebble implementation of the Raft log",
removes the other.

The entry cache stays at 32 MiB or 8,192 entries. By calculation that is 8 s of the reference load, which covers a killed
replica's restart, and 1.3 s at ten times the rates, which covers followers that are up. Others are served from the disk.
