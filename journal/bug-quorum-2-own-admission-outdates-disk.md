# quorum-2: a replica took its own admission for that of a clone

**Who found it.** `quorum`, in the fix of [reports-1](bug-reports-1-cloned-member-splits-cell.md).

**How it showed.** An idle cell rebooted just after its upgrade to format 5. One or two current disks were marked as outdated, and the
cell stayed down.

**Cause.** A backup caught up while its state had format 4. The primary had format 5, and recorded an incarnation from the backup's
earlier status. It could do so for both backups at once, and then counted neither.

**Fix.** An admission with the nonce of the running start supersedes nothing. A voter whose incarnation has not committed does not
count toward the majority that another one needs.

**Test.** `TestLateAdmissionOfThisStartSupersedesNothing` in `internal/core/consensus`. Only the tester's script covers the second
change.
