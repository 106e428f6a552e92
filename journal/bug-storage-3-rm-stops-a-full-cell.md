# storage-3: `rm` stopped a full cell for good

**Found by** the tester `storage`.

**Symptom.** A cell refused writes and kept granting locks. The advised `rm -r` then failed every replica with ENOSPC, and none could start again.

**Cause.** The threshold for acquires used the free space, so the lock and watch histories consumed what was reserved for tombstones and
cleaning. The failed flush then left uncommitted tails, which nothing freed.

**Fix.** These are the consumers of disk space, and their bounds on a full disk:

| Consumer | Bound |
|---|---|
| Files and groups | Refused at one reserve of spare space, as before |
| Claims and their histories | Refused at a quarter of the reserve **beyond the space for deletions** |
| Tombstones, events of deletes and releases, range deletions | That space: twice the tables and one partition. A range deletion copies only the partition at its boundary |
| Merges | **Postponed if they need over a quarter of the free space** |
| Cleaning beside a view | [storage-4](bug-storage-4-views-consume-the-reserve.md) |
| Results of requests | [storage-5](bug-storage-5-refused-writes-fill-the-disks.md) |
| Tails of a failed flush | **Truncated when the store opens** |
| Log | Truncated first, as before |
| Received snapshot | Deleted when it does not fit, as before |

**Cost.** Acquires are refused earlier. Merges that wait make reads slower.

**Not fixed.** Histories and keyed results that alone fill a disk stay after `rm`. Dropping them under pressure would lose promised data
whenever another program fills the disks for a moment. A disk of the documented size holds both histories.
Sessions and their unacknowledged results are bounded only by their quotas. A lower limit on a full disk would let a restarting fleet take the
session that `rm` needs.

**Tests.** `TestAcquiresLeaveTheSpaceOfDeletions`, `TestMergeWaitsForSpace` and `TestOpenFreesTheTailOfAFailedFlush`.
`TestFullCellWithoutFilesFreesItsHistories` is an expected failure.
