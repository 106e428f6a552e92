# fences-4: the voter of a forgotten cold start counted in one with the same term

**Who found it.** `consensus` by reading, and `fences` with nodes in lockstep.

**How it showed.** Two disks had forgotten a cold start, and the wall clock was behind their terms, so the next one had the same term despite
[consensus-3](bug-consensus-3-cold-starts-share-a-term.md). The third voter returned and reported no conflict. The primary committed an entry that only it had.

**Cause.** Conflicts were detected by term and index. The voter answered an append with its own commit index, beyond the primary's log.

**Fix.** The configuration stores the floor of each cold start, which is the winner's time in microseconds. A heartbeat with another floor for the
same term is a conflict. The primary ignores an acknowledgement beyond its log. A random term was rejected: the forgotten history would win half the time.

**Not fixed.** If the voter acknowledges an index within the primary's log before its first heartbeat, only the state checksum reveals the difference.
With such a clock, a forgotten history with a later election still has the higher term.

**Test.** `TestVoterOfAForgottenColdStartWithTheSameTermDetectsTheConflict` in `internal/core/consensus`.
