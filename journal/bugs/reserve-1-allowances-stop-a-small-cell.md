# reserve-1: requests within the allowances stopped a cell with small disks

**Who found it.** The model that worked on `reserve`, with the test of [auditor-1](auditor-1-rm-refused-on-exhausted-disks.md).

**How it showed.** Disks of 128 MiB were at the threshold of exhaustion, with 2 MiB free. After about 1,050 deletes with keys of 250 bytes, the
replicas failed with ENOSPC, and did so again after each start.

**Cause.** The threshold had room for two log segments, but none for the allowances. These also counted each key once, though it is stored three times.

**Fix.** The allowances count every copy of a key, and the threshold includes 4 MiB for them, or an eighth of the reserve if that is less.

**Cost.** Exhaustion begins up to 4 MiB earlier, and on disks of up to 256 MiB together with the refusal of acquires. Fewer long keys fit
the allowances. By their sizes, all allowances together can still exceed that room on disks of 128 MiB or less; that was not run.

**Test.** `TestGrowthIsRefusedOnlyWhileDeletionsLackTheirSpace`, and `TestRemoveCommandWorksOnExhaustedDisksWithoutAnyAllowance`, which starts at the threshold.
