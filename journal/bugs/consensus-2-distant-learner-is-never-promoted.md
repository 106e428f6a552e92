# consensus-2: a distant replica never voted again after a disk replacement

**Found by** the tester `consensus`.

**Symptom.** With a round trip of 100 ms and steady writes, a caught-up learner was not promoted, so one more crash stopped the cell.

**Cause.** A promotion required an acknowledgement of what had been committed 50 ms earlier, whatever the learner's round trip and sync time.

**Fix.** It uses the bound of the operator's commands (consensus-5): the learner's log is at most 2 s old.

**Test.** `TestDistantLearnerIsPromotedUnderSteadyWrites` in `internal/testing/sim`.
