# timelines-3: a stamp from before an outage hid that outage

**Who found it.** The tester `timelines`.

**How it showed.** Three of five voters crashed for 4 s. The first primary afterwards crashed just after its first commit. No lease was extended.

**Cause.** That commit included a stamp of an earlier term. A backup applied it while in contact with a live primary, and took it for service.

**Fix.** The rule of [timelines-1](timelines-1-admission-hides-an-outage.md): only a stamp of the current term counts. `Output.StampTerm` reports the term. Nothing that is stored or sent changes.

**Test.** `TestStampOfAnEarlierTermHidesNoOutage` in the simulation. The tester's script lost 3 of 3 sessions before, and 0 of 5 afterwards.
