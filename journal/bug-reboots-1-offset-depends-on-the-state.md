# reboots-1 and reboots-2: the offset depended on the state that gave it

**Who found it.** `reboots`, in the fix of [quorum-3](bug-quorum-3-two-offsets-for-one-floor.md).

**How it showed.** With a high floor, a restore across the upgrade lowered the sequencers after a cold start of `3a6293b` (reboots-1),
or if the floor was less than 51 days ahead (reboots-2).

**Cause.** The offset was the current counter, which each earlier cold start had raised. Only the upgrade had a threshold.

**Fix.** The upgrade, `init` and a restore share one rule without a threshold, which rounds the offset up to a multiple of 2⁵². A file
of an earlier format still shows no floor once the clock has passed its counters. It then equals the file of an ordinary cell, so its
restore needs `--floor`.

**Test.** `TestRestoresBeforeAndAfterTheUpgradeOnlyRaiseTheCounters` in `internal/core/state`.
