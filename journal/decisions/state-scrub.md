# Scrubbing the state files

**Problem.** Checksums are verified when a block is read. The [audit](promise-check.md) had a ready replica with a damaged
blob file, so a majority could decay, one replica after another, with no alert.

| Option | Result |
|---|---|
| `VerifyState` with a rate limit | Rejected. Its iterator takes blocks from the block cache, evicts useful ones, skips filter blocks, and keeps obsolete files on disk for the whole pass: 43 minutes for 10 GiB |
| A checkpoint, opened with its own cache | Rejected. It keeps the obsolete files too |
| One file at a time, with Pebble's file readers and no cache | Chosen. It holds one descriptor, and skips a file that a compaction has deleted |

Pebble verifies a whole table in one call. For a blob file it offers only `Layout`, which formats every value as text, so
the scrub decodes the block offsets itself. `TestScrubFindsDamageInCachedBlocksWithoutStoppingTheStore` fails if that layout
changes. `POSIX_FADV_DONTNEED` makes the reads reach the device without the alignment rules of `O_DIRECT`. Its cost is
that requests miss the page cache for one file at a time.

**A finding does not stop the store.** Otherwise a damaged block that nobody needs would make the only replica of a cell,
or one of a bare majority, discard all its data. The replica first asks the primary the question of `member check-stop`.
Two damaged replicas can both pass that check if they ask within milliseconds of each other; the random schedule makes
that unlikely, and their data is then set aside, not deleted.

The primary now [decides](record-digest.md#who-may-discard-data) instead, and a second pass verifies the records.

The effect of 4 MiB/s on request latency was not measured.
