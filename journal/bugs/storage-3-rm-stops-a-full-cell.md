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
| Cleaning beside a view | [storage-4](storage-4-views-consume-the-reserve.md) |
| Results of requests | [storage-5](storage-5-refused-writes-fill-the-disks.md) |
| Tails of a failed flush | **Truncated when the store opens** |
| Log | Truncated first, as before |
| Received snapshot | Deleted when it does not fit, as before |

**Cost.** Acquires are refused earlier. Merges that wait make reads slower.

**Histories.** They stayed after `rm`, so a cell whose histories alone filled its disks refused writes and acquires forever. Dropping them
at every pressure would lose promised data whenever another program fills the disks for a moment. The primary therefore compares them with the *size* of its
file system. If writes are refused and they would leave less than three reserves on an otherwise empty one, its next entry drops both. Such a disk cannot hold
the promised histories in any case. If only the backups' disks are that small, the role of the primary must first be moved to one of them.

**No fix exists for keyed results.** A cell that accepts keyed writes either lets their results fill the disk or refuses some earlier, and
`rm` ends neither refusal unless it forgets results. A retry would then execute twice; see
[storage-5](storage-5-refused-writes-fill-the-disks.md). They expire after their retention.

**Tests.** `TestAcquiresLeaveTheSpaceOfDeletions`, `TestMergeWaitsForSpace`, `TestOpenFreesTheTailOfAFailedFlush`,
`TestFullCellWithoutFilesFreesItsHistories` and `TestCellThatHistoriesHaveFilledRecovers`.
`TestFullCellWithoutFilesFreesItsKeyedResults` is an expected failure.
