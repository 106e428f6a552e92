# histories-2: the first commit of a cold start hid the outage

**Who found it.** The tester `histories`.

**How it showed.** All five voters rebooted. A winner with a slow disk lost its role just after the first commit. No lease was extended.

**Cause.** That of [timelines-3](timelines-3-earlier-stamp-hides-an-outage.md). The winner still withheld its extension when the backups applied the stamps from before the outage.

**Fix.** Only a stamp of the current term counts as service.

**Test.** `TestStampOfAnEarlierTermHidesNoOutage` in the simulation has the same cause, without the cold start. The tester's script lost 11 of 26 sessions before, and 0 of 25 afterwards.
