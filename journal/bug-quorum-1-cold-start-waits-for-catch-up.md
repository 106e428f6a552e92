# quorum-1: a cold start waited for a whole catch-up

**Who found it.** `quorum`, in the fix of [reports-1](bug-reports-1-cloned-member-splits-cell.md).

**How it showed.** One of three voters was stopped during writes, and the other two rebooted. With all three running, the cell served
after 27 s instead of 0.6 s.

**Cause.** The first entry needed the acknowledgement of the verified voter, so that it could not elect a primary together with a
superseded process. That voter first needed a snapshot.

**Fix.** The rule is removed, because it broke P7a under an ordinary fault to close a much rarer case. **That case is open again:** a
clone votes in a cold start of three, the verified voter misses the first entry, and a partition then leaves it with the original. Not
yet tried: that voter could give up its verified state when it follows such a primary, until it has caught up.

**Test.** `TestUnanimousColdStartDoesNotWaitForALaggingVerifiedVoter`. `TestCloneInAColdStartSupersedesTheOriginalOnALaggingVoter` is
the expected failure.
