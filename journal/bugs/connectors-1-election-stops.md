# `election.Run` stopped after an expiry

**Found by** the tester `connectors`.

**Symptom.** After about one of 1,000 revocations, `Run` returned "session expired" instead of campaigning again.

**Cause.** A session's `Done` channel was closed before its state was set, and `Run` read `State` in between.

**Fix.** `State` derives a final state from the cause of `Done`.

**Test.** `TestStateIsFinalAsSoonAsDoneIsClosed`.
