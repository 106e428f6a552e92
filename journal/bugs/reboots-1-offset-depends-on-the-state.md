# reboots-1 and reboots-2: the offset depended on the state that gave it

**Who found it.** `reboots`, in the fix of [quorum-3](quorum-3-two-offsets-for-one-floor.md).

**How it showed.** With a high floor, a restore across the upgrade lowered the sequencers after a cold start of `3a6293b` (reboots-1),
or if the floor was less than 51 days ahead (reboots-2).

**Cause.** The offset was the current counter, which each earlier cold start had raised. Only the upgrade had a threshold.

**Fix.** The upgrade, `init` and a restore share one rule without a threshold, which rounds the offset up to a multiple of 2⁵². A file
of an earlier format still shows no floor once the clock has passed its counters. It then equals the file of an ordinary cell, as does a file
from before the `init`. Each replica therefore keeps its cell's offset in its continuity record, which outlives the data directory. A
restore takes the highest offset that a founding replica reports as its floor. Recording a counter instead was rejected: it would be rounded
up again at each restore, above the offset of the cell's earlier files.

**Not fixed.** If every machine has rebooted or is new, or the cell never ran this release, no record has the offset. In the first case the
machines, the file and the command equal those of a cell that never had a high floor. Every restore would therefore have to exceed 2⁶², the
highest floor. Any later `init` without a restore would then lower the sequencers of an ordinary cell, unless all cells started there, beyond
the integers that a `double` holds. Such a restore needs `--floor`.

**Test.** `TestRestoresBeforeAndAfterTheUpgradeOnlyRaiseTheCounters` in `internal/core/state`, and
`TestRestoreOfAFileWithoutTheFloorExceedsTheCounters` in `test/failure/recovery`, whose last step is an expected failure.
