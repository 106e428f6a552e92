# quorum-1: a cold start waited for a whole catch-up

**Who found it.** `quorum`, in the fix of [reports-1](reports-1-cloned-member-splits-cell.md).

**How it showed.** One of three voters was stopped during writes, and the other two rebooted. With all three running, the cell served
after 27 s instead of 0.6 s.

**Cause.** The first entry needed the acknowledgement of the verified voter, so that it could not elect a primary together with a
superseded process. That voter first needed a snapshot.

**Fix.** The rule is removed, because it broke P7a under an ordinary fault to close a much rarer case.
A [fence](reports-1-clone-beside-a-lagging-voter.md) now closes that case.

**The same wait elsewhere.** A candidate won with the first trusted quorum and ignored later votes. An election of five was therefore never
unanimous, and waited if two voters lagged. So did an election of three that a lagging and a current verified voter won before a rebooted one
had voted. A late vote now joins the election, and its incarnation joins the first entries, until they commit. With a voter absent,
the first entry still needs a trusted quorum, which can include a lagging voter.

**Test.** `TestUnanimousColdStartDoesNotWaitForALaggingVerifiedVoter`, `TestColdStartOfFiveDoesNotWaitForTwoLaggingVoters` and
`TestRebootedVotersDoNotWaitForALaggingVerifiedMajority` in the simulation.
