# elections-1: a removed voter reported a clone

**Who found it.** The tester `elections`. No release had it.

**How it showed.** A voter that had rebooted and later restarted was removed while a backup synced slowly. It logged `another copy of the data
directory has run as this member`, and marked its disk as outdated. The cell was unaffected.

**Cause.** Applying the removal discards the replica's own incarnation. The slow backup had a longer log and still reported that incarnation, which
then looked like a successor.

**Fix.** A replica that has applied the removal of its Raft ID ignores the reported incarnation. That ID never becomes a member again, and a
candidate that still counts it checks the incarnation of its vote. Keeping the own incarnation would make the stored configurations differ.

**Test.** `TestRemovedVoterReportsNoClone` in `internal/testing/sim`.
