# runbooks-4: requests within the allowances still stopped a cell with exhausted disks

**Who found it.** The tester `runbooks`.

**How it showed.** Another program left 8 MiB on volumes of 256 MiB. Clients used the allowances, replaced short sessions and sent refused writes of 250 KB.
Within 25 s every replica failed with ENOSPC, and in some runs none became ready again.

**Cause.** Samples of the files at the least free space showed three or four log segments of 2 MiB, and about 2 MiB of state. The threshold of
[reserve-1](reserve-1-allowances-stop-a-small-cell.md) left two sixteenths of the reserve beside the allowances. The segments (three sixteenths), the unflushed and unmeasured
log (five), its flush (five) and the garbage (two) were bounded only by the whole reserve, at every size of disk. A restart needed a full segment, and compacted only after a flush.

**Fix.** All of those limits are now fractions of the free space beyond that for deletions (`getWorkingBytes`), between 2 MiB, or [a quarter of the free space](volumes-1-refused-writes-starve-renewals.md), and the reserve. They shrink as they are used, so the
threshold stays as it was from 256 MiB on. Below that it is at least 6 MiB, or half the reserve, because the allowances do not shrink. After ENOSPC, `ReclaimSpace` also rewrites about one partition.

| Volumes | Free at the threshold | Least free space |
|---|---|---|
| 256 MiB, before | 8.1 MiB | 0, with 32 failures |
| 128 MiB, with kills | 6 MiB | 2.7 MiB |
| 128 MiB, 48 clients that send refused transactions of 1 MB | 6 MiB | 1.2 MiB |
| 256 MiB | 8.1 MiB | 4.6 MiB |
| 256 MiB, ext4 | 8 MiB | 4.3 MiB |
| 1 GiB, with kills | 20 MiB | 10 MiB |

Replicas that the old program had left with 0.1 to 0.9 MiB became ready with the new one, and `rm -r` succeeded.

**Failed attempt.** Segments of half the size, and a wait at a quarter of the free space, gave 11 and 29 failures in two runs. A threshold of 8 MiB on disks of 128 MiB refused
acquires that `TestRequestsAreRefusedOnlyWhileAMajorityLacksSpace` expects to succeed.

**Cost.** With less than a reserve of that space, a replica flushes and compacts more often, and large refused writes wait for those flushes. Disks of 128 MiB are exhausted at 6 MiB instead of 4.

**Not covered.** One append is never split, and the log waits at most 500 ms for each flush. On disks below 128 MiB the allowances and the log can still exceed the threshold.

**Test.** `TestLogAndGarbageOfAnExhaustedDiskFitTheFreeSpace`, `TestNewSegmentsShrinkWithTheFreeSpace` and `TestReclaimSpaceFreesGarbageOfTheState`.
