# histories-1: a first heartbeat that waited in a socket hid an outage

**Who found it.** The tester `histories`, on real processes. It was also a lead of the tester `extensions`.

**How it showed.** A voter returned after some seconds, and was paused between its admission and its first heartbeat. The other voters crashed for 8 s.
No lease was extended afterwards.

**Cause.** The voter added the difference between the heartbeat's lease clock and that of its stored state to its start time. That difference
includes its downtime, so it reported recent service to the restarted winner.

**Fix.** While the time of service is only the start, the first heartbeat sets the baseline and adds nothing.

**Cost.** That of [extensions-1](extensions-1-delayed-admission-hides-an-outage.md), which the wrong sum had often hidden.

**Test.** `TestDelayedFirstHeartbeatHidesNoOutage` in the simulation. Of the trials of the tester's script that met the trigger, 1 of 1 failed before, and 0 of 3 afterwards.
