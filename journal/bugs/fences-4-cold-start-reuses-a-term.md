# fences-4: the voter of a forgotten cold start counted in one with the same term

**Who found it.** `consensus` by reading, and `fences` with nodes in lockstep.

**How it showed.** Two disks had forgotten a cold start, and the wall clock was behind their terms, so the next one had the same term despite
[consensus-3](consensus-3-cold-starts-share-a-term.md). The third voter returned and reported no conflict. The primary committed an entry that only it had.

**Cause.** Conflicts were detected by term and index. The voter answered an append with its own commit index, beyond the primary's log.

**Fix.** The configuration stores the floor of each cold start, which is the winner's time in microseconds. A heartbeat with another floor for the
same term is a conflict. The primary ignores an acknowledgement beyond its log. A random term was rejected: the forgotten history would win half the time.

An acknowledgement within the primary's log could still precede the first heartbeat, which then omitted the cold starts. Heartbeats now carry them until
the voter has answered a round that followed the primary's first commit.

**Not fixed.** Such an acknowledgement counts until that heartbeat. No result depends on it, because another replica must first confirm the state checksum.
Ignoring acknowledgements until the first heartbeat reply was rejected: it would change the first commit of every election.
With such a clock, a forgotten history with a later election still has the higher term, and the newer primary sets its own data aside.
`TestForgottenHistoryWithALaterElectionReplacesNoNewerHistory` is the expected failure for that.

**Test.** `TestVoterOfAForgottenColdStartWithTheSameTermDetectsTheConflict` and
`TestVoterOfAForgottenColdStartDetectsTheConflictAfterAnAcknowledgement` in `internal/core/consensus`.
