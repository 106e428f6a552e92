# extensions-2: an acknowledgement that waited in a socket hides an outage (open)

**Who found it.** The tester `extensions`.

**How it showed.** The primary was paused with two entries in flight. The backups acknowledged the first, and crashed. After 5 s the primary resumed, stepped down
and won again. No lease was extended, and a renewal that the extension should have covered got 410.

**Cause.** `recordCommits` takes the late commit for service. The extension that it schedules is not proposed while an entry is uncommitted, and ends with the term.

**Not fixed yet.** The tester proposes that `recordCommits` and `recordService` leave `servedAt` unchanged while `extendLeases` is pending. That passes the test below, and has had no other check.

**Test.** `TestDelayedAcknowledgementHidesNoOutage` in the simulation is the expected failure.
