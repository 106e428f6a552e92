# history-5: a backup that reached only the primary served no read

**Who found it.** `history`.

**How it showed.** Its clients could write and renew, but their reads failed and they never learned of their grants.

**Cause.** A gateway collects the terms of a majority itself, and relayed reads only while it lagged.

**Fix.** If the primary has answered and the other voters have not for 1 s, the gateway relays its reads. It keeps asking them, and
stops relaying at their first answer. The wait is that long so that a merely congested link moves no reads to the primary.

**Test.** `TestBackupThatReachesOnlyThePrimaryRelaysItsReads` in `internal/testing/sim`.
