# timelines-1: an admission that committed before the extension hid an outage

**Who found it.** The tester `timelines`.

**How it showed.** All five voters crashed for 4 s. The first primary afterwards admitted a voter, and crashed. No lease was extended, and a renewal
that the extension should have covered got 410.

**Cause.** The admitted voter took its start for a time of service, and reported that to the next winner. But an admission can commit while the primary's extension is only pending.

**Fix.** Only a committed stamp proves service, and only in its own term: a primary's first stamp carries any extension that it owes.
An admitted voter adopts the time of service that the admitting primary reports in its answer. Proposing the extension ahead of all admissions was not tried:
a cold start must withhold proposals, and the earlier entries could still commit first.

Seed 7 of the new test showed a second cause. The primary computed the index of its extension from two commit indexes, of which one lags until the next flush.
The result was too low, so the extension counted as committed. It now takes the index of its last entry.

**Cost.** A voter whose admitting primary has seen no service itself has no time of service until it applies a stamp. If it wins before, it relies on its peers' reports.

**Test.** `TestAdmissionBeforeTheExtensionHidesNoOutage` in the simulation. The tester's script lost 4 of 4 sessions before, and 0 of 5 afterwards.
