# extensions-2: an acknowledgement that waited in a socket hid an outage

**Who found it.** The tester `extensions`.

**How it showed.** The primary was paused with two entries in flight. The backups acknowledged the first, and crashed. After 5 s the primary resumed, stepped down
and won again. No lease was extended, and a renewal that the extension should have covered got 410.

**Cause.** `recordCommits` takes the late commit for service. The extension that it schedules is not proposed while an entry is uncommitted, and ends with the term.

**Fix.** A primary counts no commit and no applied entry as service while an extension is pending. The next term therefore sees the whole outage.

A pending extension ends with the next proposal of any kind. It lasts only in a cell without sessions and requests, or one that proposes nothing, where the
time of service did not advance before either. The state machine limits the extensions between two renewals to one lease in any case.

**Test.** `TestDelayedAcknowledgementHidesNoOutage` in the simulation. The tester's script lost 2 of 4 sessions before, and 0 of 8 afterwards.
