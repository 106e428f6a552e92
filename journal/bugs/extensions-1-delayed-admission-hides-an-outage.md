# extensions-1: an admission that waited in a socket hid an outage

**Who found it.** The tester `extensions`.

**How it showed.** A voter restarted, and was paused between its request for admission and the answer. The other voters crashed. After an outage of 5 s
no lease was extended, and a renewal that the extension should have covered got 410.

**Cause.** The voter took the time at which it read the answer for a time of service, and reported that to the restarted winner.

**Fix.** The admission proves only that the cell has served since this start, so the start counts as the time of service.

**Cost.** A voter that is admitted over 2 s after its start, and wins before it has seen further service, extends the leases although there was no outage.
[timelines-2](timelines-2-late-admission-extends-the-leases.md) removes this cost.

**Test.** `TestDelayedAdmissionHidesNoOutage` in the simulation.
