# fences-1: a late vote split the first commit, and removed a fence early

**Who found it.** `fences`, from a lead, in the simulation.

**How it showed.** B acknowledged the first entry of A's term, and then the vote of a clone of C arrived. B and the clone committed that entry alone,
B removed its fence, and A and the clone committed the incarnation and a write. B and the original of C elected a primary without them.

**Cause.** A voter takes the first commit index of the term for the end of the election's entries. A late vote moves that end, but the library already
had the verified acknowledgements of the earlier one. The commit index of a later primary need not cover all those entries either.

**Fix.** While late votes are possible, verified acknowledgements are held like the others. That delays no commit, because a verified majority is a
trusted quorum. Only the primary of the fence's term announces the end, and a delivered entry of a later term removes the fences.

**Test.** `TestLateVoteOfACloneSupersedesTheOriginalOnAVoterWithOnlyTheFirstEntry` in the simulation, and `TestCommitIndexOfALaterPrimaryRemovesNoFence`.
