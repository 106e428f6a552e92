# Full disks

## Problem

Sixteen writers of 256 KiB files stopped a cell on 512 MB disks for good, with over 400 MB of disposable log. The log could be
truncated only behind a flush, the flush needed space, and so did `Open`. Space was measured every 500 ms and the state flushed
every 2 s, while the log can grow by hundreds of megabytes in that time. Nothing refused a write, so files could fill the disk too.

## Decisions

**Refuse in the state machine, from a field of the entry.** Rejected options:

- At the gateway, with a final error. It cannot know whether an earlier copy has taken effect, or a delayed one will.
- At the gateway, with a retryable error. Clients would retry until their deadline without a clear message, and the outstanding
  requests would hold back the releases of the same session.
- Lowering `max_stored_bytes` automatically. Overwrites need space without raising the stored bytes.

The cost is that refused content still passes through the log. The log writer therefore waits for the flush while space is low,
and writes a long queue in portions.

**A majority decides.** A silent backup counts for 5 s, so that a pause beside one full disk refuses nothing. The first version
also counted backups that waited for a snapshot. They had space because they lacked the data, and could outvote the full replicas.

**Two levels.** Locks are the main job, so acquires outlast file writes. They end at a quarter of the reserve, because lock histories
and keyed results grow. Sessions can always be created: `rm` uses one.

**Reclaim by a rename.** A truncation record needs a block if the segment is at its end or the file system copies on write. Accepting
any missing old segment would hide damage. A ballast file would cost space on every disk, and free less than the log does.

**Compact on demand.** Pebble compacts level 0 only as flushes accumulate, and rewrites blob files only above 30% garbage and after a
minute. Deleting a quarter of the files of a full cell would free nothing.

## What failed

The first version passed its tests with large files. Runs with real processes found three faults:

| Run | Result | Cause and correction |
|---|---|---|
| 40-byte files, three 128 MiB ext4 disks | Down for good after 585,726 files, with 38 MiB free | Small files lie in tables, and one compaction copied more than that. The tables' size now counts as used. Refusals then began at about 400,000 files, with no storage failure |
| 256 KiB files, five 512 MiB disks, kills of the primary, then `rm` of a quarter | Restarted replicas freed nothing | `Metrics.DiskSpaceUsage` omits the blob files that existed at `Open`, so the garbage target stayed at 30% |
| The same, while two backups retried snapshots | The primary's disk filled and its process panicked | Checkpoints held the files that rewrites replaced, so rewrites now pause for them. Pebble 2.1 panics when a read fails during a rewrite, so an open blob file now stays readable after the store has stopped |

Subtracting the compaction in progress from the tables' size looked more exact, but would admit writes at the start of every
compaction, before it has written anything. Counting its output twice only refuses a little early.

The unflushed log is no bound on the state's growth: a small file takes about three times its entry, and as much again in a
compaction. On a busy machine, where flushes fell behind, `TestCellThatSmallFilesHaveFilledRecoversThroughDeletion` therefore refused writes too late, and
every compaction failed with 48 MiB of 128 free. The buffered keys now count, for the flush and for its compaction. Counting
the values too truncated the log early, although large ones are not compacted.

The same test then filled a disk during `rm` in 2 of 7 runs, because tombstones and events double the tables before a compaction frees
anything. Compacting without a pause during deletions left 0-15 MiB free at the worst moment, and failed 1 of 9 runs. Counting the tables twice
does not depend on timing, and left 26-45 MiB in 12 runs. A small disk holds about a third fewer small files.

## Not solved

A replica that needs a snapshot which does not fit beside its old state retries until enough files are deleted. One whose smaller disk
the state has filled stays down until it gets space or an empty directory. Discarding its data automatically would turn a full disk into a
data loss of that replica, and several can be full at once.

A real read error or a failed checksum during a blob rewrite takes the same path in Pebble, and would still end the process.
