# reviewer-1: `rm -r` stops a cell whose space for deletions another program has taken (open)

**Who found it.** The tester `reviewer`. `3a6293b` has it too.

**How it showed.** Volumes of 1 GiB held 128,000 small files with long paths, and another program left 40 MiB on each. After about 22,000 deletions the
replicas failed with ENOSPC, and again at each start. With 60 or 80 MiB, `rm -r` succeeded.

**Cause.** Deletions are admitted at any free space, and add tombstones and history before a merge frees anything. This state needed about 170 MiB for that.

**No fix was tried.** Pacing the deletions by the free space, so that each partition is rewritten before the next flush, is the next thing to try.

**Test.** `TestDeletionsFitADiskThatAnotherProgramHasFilled` in `internal/storage/filestore` is the expected failure. It shows the growth, not the outage.
