# reports-8: the format upgrade trusted an old report

**Who found it.** `reports`.

**How it showed.** A member was stopped and emptied for a downgrade. The cell upgraded its state 5 s later, and the member could not
rejoin.

**Cause.** The primary kept each member's report for its whole term.

**Fix.** A report counts for 1 s, so a stopped member delays the upgrade.

**Test.** `TestSilentMemberDelaysTheUpgrade` in `internal/core/replica`.
