# storage-1: a starting replica truncated entries that its state had not flushed

**Found by** the tester `storage`.

**Symptom.** With nearly full disks, a rolling restart made replicas report `the state ends at index 121 and the log starts at 232`
and set their data aside. None of 124 acknowledged files was readable, and `status` advised `init`.

**Cause.** The engine took the durable index from the state machine after it had attached the replica to the loop. If the loop had
already replayed the log, the index covered entries that were only in memory, and the log was truncated up to it.

**Fix.** `Directory.LoadDurableIndex` reads the index from the flushed files, below the write buffer, so it is right whenever it is
called. It has no cost. [reports-2](reports-2-remounted-volume-is-overwritten.md) covers the advice.
`backup extract` now warns of such a gap (`TestExtractWarnsOfAGapBetweenTheStateAndTheLog`).

**Test.** `TestEntriesAppliedDuringTheStartDoNotCountAsDurable`. Two tests that restarted a whole replica on virtual time never hit the
race, which needs a descheduled thread, so the test performs the steps in the harmful order itself.
