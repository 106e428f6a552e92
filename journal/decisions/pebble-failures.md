# Running Pebble without letting it end the process

**Problem.** A replica with a full disk must keep relaying requests and recover by itself, and one with damaged data must
rejoin. Pebble v2.1.7 is written for a program that exits instead. From its source:

| Event | Pebble's reaction |
|---|---|
| The manifest cannot be written | `Logger.Fatalf` (`version_set.go`) |
| A directory sync fails after a marker moved | Panic on a flush or compaction goroutine (`vfs/atomicfs/marker.go`) |
| The write-ahead log cannot be written | Panic with the commit mutex held (`db.go`) |
| A flush fails | Retried at once, forever. Commits stall with the commit mutex held, so `Close` blocks too. |

**Options.** Recovering from panics does not reach Pebble's own goroutines. Blocking forever in `Fatalf` leaks the
memtables and descriptors at each retry. Exiting drops the replica's clients and needs a supervisor. None was built.

**Choice.** Pebble runs on a fail-stop file system (`internal/storage/disk`). The first I/O error is recorded; after it, writes
are discarded and reads fail. To the files this is a process crash, from which Pebble recovers. Pebble itself sees
successful writes and closes normally. Every result is checked against the recorded failure. This also classifies errors:
the file system sees each I/O error first, so an error that it has not seen is about the content. `Close` uses the same
stop, so it waits for neither compactions nor readers.

**What else was wrong.**

- `DB.Get` returns an empty value and a nil error when it cannot read a separated value; only the closer has the error.
  A damaged blob block would have been read as an empty record. Found in the source of `getInternal`.
- A blob file that is missing or has a damaged footer panics with `unknown metadata type: <nil>`, also in a compaction.
  Reading `reportCorruption` had not revealed it; the bit-flip test did. Now a read-only open checks the blob files
  before any compaction starts, and the file system checks each footer.
- The rewrite of a blob file panics at a damaged block, and at a failed read once it holds a buffer. No listener runs before
  either panic, so the replica could not set its data aside. Each input is now verified before its rewrite, at the price
  of reading it twice. A read that first fails between the two passes still ends the process, like a crash.
- Pebble does not sync the directory between creating a manifest and creating the marker that names it. The power-loss
  test with half of the unsynced directory entries left a marker without its manifest. The file system adds the syncs.
- With `DisableWAL`, each `Open` still creates a log file, and nothing advances the number below which those are deleted.
- A checkpoint without a write-ahead log omits the memtables, so a snapshot flushes first.
- A checkpoint has an empty manifest until the first flush or compaction after `Open`, so an idle, restarted primary could
  send no snapshot. The benchmark found it. The test of a damaged sender had been passing for this wrong reason. A
  snapshot now deletes an unused key first, so that its flush is never empty.
- Damage in the middle of a manifest is taken for its end. The database then opens at an older version if those files
  still exist. This is not fixed here: it is a consistent rollback, which the replica's recovery covers.

**Tests.** A directory is taken through creation, appends, flushes, truncation, a snapshot, a reset and two set-asides.
Power is cut before each of its 380 to 500 writes, keeping none, half and all of the unsynced data. Skipping any of seven
kinds of sync makes that check fail. The same lifecycle runs with ENOSPC, EIO and EACCES at every operation
(every seventh with `-short`).
