# incarnations-1: relayed membership changes let two of five voters elect a primary

**Who found it.** The tester `incarnations`, in the fix of ballots-3. No release had it.

**How it showed.** A voter missed the growth from three voters to five, and later got those entries from a voter that could not be elected. It won with
two votes, and the three voters with an acknowledged write set their data aside.

**Cause.** Raft relies on a log with two configuration changes knowing that the first has committed. A copied suffix has no commit index, so the
receiver had a current log and an old configuration.

**Fix.** The receiver stores nothing from the first configuration change on, whether its disk is verified or not. Relaying the commit index would
keep that case available, but would let a replica without a primary apply the entries of an unverified disk.

**Why the rule suffices.** The receiver's log stays a prefix of a log that a primary had, and holds the same changes as before, so its configuration
is still at most one change behind its log. That includes a last change whose commit it does not know. If the cell has committed a further change, a majority
that overlaps the receiver's holds it. The receiver lacks that entry, and therefore every entry of a later term, so that voter refuses it.

**Tests.** `TestRelayedMembershipChangesLetNoMinorityElect` and `TestLogSuffixAfterAnUncommittedMembershipChangeLetsNoMinorityElect` in
`internal/testing/sim`. Both lose a committed entry without the rule.
