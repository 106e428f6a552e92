# volumes-1: refused writes on exhausted disks starved the renewals

**Who found it.** The tester `volumes`. It was a regression of the fix of [runbooks-4](runbooks-4-small-exhausted-disks-still-fail.md).

**How it showed.** A state of 192,000 files had 100 MiB free, and syncs took 30 ms. While 200 clients sent refused writes of 100 KB, renewals took up to
6 s, and three healthy holders lost their locks.

**Cause.** The estimate of the space for deletions exceeded the free space, so the log's budget fell to its minimum of 2 MiB. The log then waited for a
flush after every 512 KiB, and refused writes pass through it.

**Fix.** The budget is at least a quarter of the free space. In the same run, renewals then took at most 0.6 s, and no lock was lost.

**Cost.** The log and the garbage can borrow that quarter from the space for deletions until the next flush or compaction. `3a6293b` had the whole reserve
as its budget. `TestLogAndGarbageOfAnExhaustedDiskFitTheFreeSpace` allows exactly that quarter. With only a few MiB free, large refused writes still delay renewals: up to 2 s with 12 MiB.

**Test.** `TestLogOfALargeStateUsesAQuarterOfTheFreeSpaceBeforeItWaits` in `internal/storage/disk`.

**Lead, by reading.** A write that reaches its deadline frees its gateway's window while it is still queued for the log. Once most writes wait that long,
nothing bounds the queue. Any disk that is slow enough had that effect: [windows-1](windows-1-expired-writes-starve-renewals.md).

**Review.** The tester `reviewer` found no regression on tmpfs. It judged the changed test right, but looser for disks of 128 and 256 MiB: nothing proves that
deletions fit in the remaining three quarters. The scripts of runbooks-1, -2, -4 and grants-4 pass on 256 MiB.
