# reports-1: a clone that voted beside a lagging voter gave two primaries

**Who found it.** `reports`. The fix of [quorum-1](quorum-1-cold-start-waits-for-catch-up.md) had reopened this case.

**How it showed.** A, B and a clone of C elected A. A and the clone committed entries that B missed. B and the original of C then elected a
primary without them. No reboot was needed: the same happened if a clone's vote arrived before that of a verified majority.

**Cause.** Only the log said that the original was superseded, and after a unanimous election the clone's own acknowledgement commits that entry.

**Fix.** A candidate that hears from all voters names the unverified ones in its vote requests. Each voter keeps a fence for them in
its continuity record, and sends the fences with its later votes. A candidate does not count a fenced voter as verified unless its log has an
incarnation after those that the fence covers. The first version covered every earlier term, which caused [ballots-1](ballots-1-fence-stops-a-verified-majority.md). A replica
drops its fences once it has delivered all entries of the election. A bare majority commits those entries only if every unverified vote was named.

| Option | Decision |
|---|---|
| The first entry needs the verified voter | It may need a snapshot first (quorum-1) |
| That voter gives up its verified state until it has caught up | One crash during the catch-up would stop a cell of three |
| It refuses logs older than the term in which it voted | After a failed election it would refuse a verified voter that only missed the request. An append can also end between the first entry and the incarnations |
| One term, kept only if most voters are unverified | Built first. It missed a clone beside a verified majority |
| Store the fences with the identity | Each such vote would wait for another sync, and fail on a full disk |

**Cost.** 513 bytes in the continuity record. A reboot erases the fences, but also the verified state.
Confirming that disk while the original of a clone runs was then like confirming an old one, so the fences have [moved to the log](ballots-2-reboot-erases-fences.md).

**Test.** `TestCloneInAColdStartSupersedesTheOriginalOn...`, `TestCloneBesideAVerifiedMajoritySupersedesTheOriginalOnALaggingVoter` and
`TestVoterThatMissedAColdStartCompletesAMajorityWithARebootedOne` in the simulation, and `FENCE_UNVERIFIED_VOTERS` in `model/incarnation.pml`.
`TestCloneSupersedesTheOriginalBeforeStateFormat5` is the expected failure of what remains.
The simulated network encoded a message before its rules ran, so `concealSupersession` had concealed nothing. It now does.
