# reviewer-1: `rm -r` stops a cell whose space for deletions another program has taken (narrowed, open)

**Who found it.** The tester `reviewer`. `3a6293b` has it too.

**How it showed.** Volumes of 1 GiB held 128,000 small files with long paths, and another program left 40 MiB on each. After about 22,000 deletions the
replicas failed with ENOSPC, and again at each start. With 60 or 80 MiB, `rm -r` succeeded.

**Cause.** Deletions are admitted at any free space, and add tombstones and history before a rewrite frees anything. The sizes of the files showed two more causes:

1. The flush that failed held a range deletion of the watch history, which copied a partition of 32 MiB whatever the free space. So did each replay.
2. A rewrite had to leave an eighth of the reserve, here 16 MiB. No partition of 32 MiB was ever cleaned, although it fitted.

**Fix.** Neither change touches what is admitted, or a format.

1. If a partition takes over a quarter of the free space, a range deletion deletes its keys one by one, unless the copy of the rest is smaller.
   The cleaning frees them once it fits. Alone, this only delayed the failure.
2. The margin of a rewrite is at most an eighth of the free space, which is what the log may use meanwhile, or 2 MiB.

| Free MiB | Refused writers | Before | After |
|---|---|---|---|
| 60 | 24 | `rm -r` succeeds | The same |
| 50 | 0 | It succeeds, and one replica restarts | It succeeds |
| 40 | 0 | The cell stops | It succeeds, and 7 MiB stay free (2 runs) |
| 40 | 24 | The cell stops | It succeeds, and no lock is lost. One backup falls behind and has no room for a snapshot (2 runs) |
| 30 | 24 | Not run | One run as at 40; in the other the cell was unavailable |
| 20 | 0 | Not run | The cell stops |

**Cost.** Near the limit, a whole partition is rewritten for each few MiB of garbage. The space of a trimmed history returns only if its rewrite has that margin.

**What remains.** With less free space than the largest partition, nothing returns until most of a partition is deleted, and the tombstones of small files can take the rest first.

**The option that was not built.** Refusing or delaying deletions. A delay does not help, since no rewrite is under way that it could wait for. A refusal cannot know whether the
next deletions will empty a partition: `rm -r` of some small files and then a few large ones brings a cell back from a few MiB, and any threshold above that would stop it at the small ones.
A threshold below that leaves the log no space for the entries that are already admitted. A full fix must free a part of a partition's file, which is another store.

**Test.** `TestRangeDeletionWritesLittleOnAFullDisk`, `TestCleaningNeedsLittleMoreFreeSpaceThanThePartition` and `TestStoreMatchesTheModelWithoutSpaceForRewrites` in
`internal/storage/filestore`. `TestDeletionsFitADiskThatAnotherProgramHasFilled` is the expected failure. It shows the growth, not the outage.
