# runbooks-4: requests within the allowances still stop a cell with 256 MiB disks

**Who found it.** The tester `runbooks`.

**How it showed.** Another program left 8 MiB on volumes of 256 MiB. Clients used the allowances, replaced short sessions and sent refused writes of 250 KB, and one
replica was killed every 7 s. Within 25 s every replica failed with ENOSPC. In the tester's run none became ready again. In one run after the fix of runbooks-2, they
failed 14 times, and `rm -r` succeeded afterwards.

**Cause, in part.** The threshold of [reserve-1](bug-reserve-1-allowances-stop-a-small-cell.md) leaves room for two log segments. The log can have a prepared, a current and a partly truncated one,
and waits for a flush only at four segments of unflushed entries, which include the refused writes.

**Failed attempt.** Segments of half the size, and a wait at a quarter of the free space, gave 11 and 29 failures in two runs, some of them in flushes of the state. More
sessions were replaced meanwhile, so their records are the next suspect. The change was not kept. Disks of the [documented size](../docs/disk-space.md) were not run; the threshold is 68 MiB from 4 GiB on.

**Test.** `TestLogOfASmallExhaustedDiskWaitsBeforeItOutgrowsTheFreeSpace` is the expected failure, for the log's part only.
