# incarnations-1: relayed membership changes let two of five voters elect a primary

**Who found it.** The tester `incarnations`, in the fix of ballots-3. No release had it.

**How it showed.** A voter missed the growth from three voters to five, and later got those entries from a voter that could not be elected. It won with
two votes, and the three voters with an acknowledged write set their data aside.

**Cause.** Raft relies on a log with two configuration changes knowing that the first has committed. A copied suffix has no commit index, so the
receiver had a current log and an old configuration.

**Fix.** The receiver stores nothing from the first configuration change on, whether its disk is verified or not. Relaying the commit index would
keep that case available, but would let a replica without a primary apply the entries of an unverified disk.

**Test.** `TestRelayedMembershipChangesLetNoMinorityElect` in `internal/testing/sim`.

**Open, without a test or an attempt.** The holder sends no suffix to a verified neighbor, so the wait of consensus-4 remains there
(incarnations-2). A gateway-only member that survives a restore can give its genesis to a voter that is emptied later, because
`maybeAdoptGenesis` takes the first status (incarnations-3).
