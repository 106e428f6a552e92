# operator-11: a returning voter spread a membership that the cell had lost

**Found by** the tester `operator`.

**Symptom.** After an accepted loss of two membership changes, their last holder returned. The serving primary then reported that it had been removed.

**Cause.** A replica adopted any membership with a higher version, whichever history it came from.

**Fix.** A change that a replica has not delivered must follow its last delivered entry, by term and then index. Any other is from a lost
history. It is refused, or dropped as soon as a delivered entry passes it.

**Test.** `TestLostMembershipIsNotAdopted` in `internal/testing/sim`.
