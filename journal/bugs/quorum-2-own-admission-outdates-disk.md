# quorum-2: a replica took its own admission for that of a clone

**Who found it.** `quorum`, in the fix of [reports-1](reports-1-cloned-member-splits-cell.md).

**How it showed.** An idle cell rebooted just after its upgrade to format 5. One or two current disks were marked as outdated, and the
cell stayed down.

**Cause.** A backup caught up while its state had format 4. The primary had format 5, and recorded an incarnation from the backup's
earlier status. It could do so for both backups at once, and then counted neither.

**Fix.** An admission with the nonce of the running start supersedes nothing. A voter whose incarnation has not committed does not
count toward the majority that another one needs.

**Test.** `TestLateAdmissionOfThisStartSupersedesNothing` in `internal/core/consensus`. Only the tester's script covers the second
change.

**After a restart** the backup no longer knew that nonce. A status now says whether its sender records incarnations. A recovering replica adopts
that from any peer, and the primary records its incarnation only after it has said so too. It then cannot become verified without the entry.
That costs at most one status interval. `TestBackupBeforeTheUpgradeIsNotVerifiedWithoutItsRecordedIncarnation` shows the window, which
was not reproduced with real processes.
