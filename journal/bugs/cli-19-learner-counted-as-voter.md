# The checker counted an added member as a voter before its promotion

**Found by** the tester `cli`.

**Symptom.** `removenode r4`, `addnode`, `stopnode r4,r1` gave P7 violations, although two of three voters were running.

**Cause.** The removal ended when the process started, but the member votes only after it has caught up.

**Fix.** `run.json` records when each added member first reported itself ready and a voter. Until then the checker allows for both
memberships. Making `addnode` wait was rejected: a script could no longer inject a fault during the catch-up. The cost is that an interval
whose majority depends on an unseen promotion is checked neither for P7 nor for jeopardy.

**Test.** `TestAddedMemberDoesNotCountBeforeItsPromotion`, `TestAddedMemberCountsAfterItsPromotion`,
`TestAddedMemberMayOrMayNotVoteUntilItsPromotionIsSeen`.
