# consensus-6: a second cold start repeated a sequencer

**Who found it.** `consensus`.

**How it showed.** In a cell with `init --floor 1900000000000000000`, two holders got the same sequencer after an accepted loss.

**Cause.** A counter that was ahead of the clock grew by the constant 2³², as it had in the forgotten cold start.

**Fix.** State format 5 stores a floor that is ahead of the clock as `CounterOffset`, and a cold start raises the counters to the time
plus that offset. The upgrade entry derives the offset of an existing cell from the lead of its counters. Taking any lead at a cold
start as the offset was rejected: one boot with a wrong clock would double the counters, and the restore of an earlier backup file
would then lower them.

**Test.** `TestColdStartExceedsTheTermsAndCountersOfAForgottenOne` in `test/failure/recovery`, and
`TestColdStartAfterAnUpgradeFollowsTheClock` in `internal/core/state`.
