# consensus-7: an earlier continuity record verified a reverted disk

**Found by** the tester `consensus`.

**Symptom.** A disk ran on a second machine, and was then reverted on the first, which had not rebooted. With a voter that had missed a
write it formed a verified majority: the write was lost, and two holders got one sequencer.

**Cause.** The first machine's record matched the reverted disk, and nothing said that the member had run elsewhere since.

**Fix.** The start on the second machine is a new incarnation (reports-1), which a majority without that member has in its log. Every
election quorum includes one of them. It does not count the vote as verified, and its status makes the reverted replica mark its disk as outdated.

**Test.** `TestRecordOfASupersededStartCompletesNoMajority` in `internal/testing/sim`.
