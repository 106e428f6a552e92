# known-5: two seeds ended in a dispute that had no cause any more

**Found by** the list of known bugs: seeds 47101862 and 47103363 of `3a6293b` failed with "all members are ready".

**Seed 47101862.** C diverged, and B recorded a dispute. A restart dropped C's divergence. C still had the disputed entries but not their
commit, and B had truncated them, so it could offer only a snapshot. The dispute blocked the snapshot, and C never applied the entries
that would have ended it.

**Fix.** A heartbeat to a follower without a match names the primary's last truncated entry. A follower whose log ends earlier in the same
term holds a prefix of the committed log, and commits it. Its checksum then ends or upholds the dispute. Ending the dispute at C's restart
was rejected, since B may be the one that has diverged.

**Seed 47103363.** The dispute was undecidable, and the operator erased C and restarted D with `--confirm-disputed-state`. A report that C had
sent before arrived 0.1 ms after D's start and began the dispute again. The operator's second attempt left too little of the test's 30 s.

**Fix.** A start with that flag disputes a voter's checksum only once that voter has answered this start.

**Tests.** `TestReplayOfATruncatedEntryEndsADispute` and `TestDelayedReportRenewsNoDisputeThatAnOperatorHasEnded` in
`internal/testing/sim`. Both fail on `3a6293b`.
