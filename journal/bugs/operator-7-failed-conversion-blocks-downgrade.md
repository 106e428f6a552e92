# operator-7: after a conversion failed on a full disk, 6bbbd85 set the data aside

**Found by** the tester `operator`.

**Symptom.** The process was killed between a conversion that had failed with ENOSPC and its retry. Release 6bbbd85 then reported
`000000000001.segment is missing`.

**Cause.** `ReclaimSpace` recorded the deleted log segments with a `.dropped` file, which that release does not know.

**Fix.** The log of an unconverted directory is truncated with an ordinary record, which every release reads. Reclaiming nothing would
have been simpler, but the log often holds the space that the conversion needs. The cost is that this needs a little free space.

**Test.** `TestReclaimedLogOfAnUnconvertedDirectoryHasOnlySegments`.
