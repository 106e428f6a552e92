# ballots-1: a fence stopped a connected, verified majority

**Who found it.** `ballots`, in the fix of [reports-1](reports-1-clone-beside-a-lagging-voter.md).

**How it showed.** C rebooted and was admitted in term T. A won T+1 while C was catching up, and crashed before its entries arrived. B and C, both
verified, elected no primary until A returned. There was no clone, and neither a restart nor `confirm-disks` helped.

**Cause.** A fence covered every incarnation before the election's term. A voter that was unverified then can become verified by such an incarnation:
one that it already had, or, if the election failed, one from a primary of a lower term.

**Fix.** A fence holds a log position: that of the last incarnation in the candidate's log that is not of the voter's current start. That start and
its successors follow the position, and the original of a clone does not. A bare majority commits the first entries only if each unverified vote is from
the start that its fence exempts. The winner no longer repeats incarnations, which served only to pass the term.

| Option | Decision |
|---|---|
| The voter stays unverified until it has the fence's term | It may not have voted, and the majority would need an operator |
| Keep the term, and exempt the nonce of the current start | It still excludes a later start after a failed election |
| Cover only the nonce of the latest other incarnation | If that one is uncommitted, the original precedes it |

**Cost.** 256 more bytes in the continuity record. No release has the earlier layout or messages.

**Test.** `TestFenceDoesNotExcludeAVoterThatCatchesUpWithoutTheEntriesOfTheElection` and `TestFenceOfAFailedElectionDoesNotExcludeALaterStart` in the simulation.
