# Open writes were executed on a restored cell

**Found by** the tester `goclient`.

**Symptom.** A `Put` or `Delete` that began more than 12 s after the old cell had stopped returned nil after the restore, and had changed a restored file.

**Cause.** The call waited for the client's internal session, discarded the `ErrCellReplaced` that ended it, and took a session of the new cell.

**Fix.** A mutation records its cell when it begins, and fails if that has been replaced once it has a session. The requests of a session end with
its cell, and no longer a moment later with the session.

`Cache` had the same gap: it validated an entry of the old cell by its revision, which a cell with a low floor can repeat. It now reads such a file again.

**Tests.** `TestWritesThatWaitForTheInternalSessionDoNotReachARestoredCell` and `TestEntryOfAReplacedCellIsNoHit`.
