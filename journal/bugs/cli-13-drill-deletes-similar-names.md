# cli-13: a second drill deleted files that resembled results

**Found by:** the tester `cli`.

**Symptom:** A regular file `profiles` and a directory `data/data-20270108` in the output directory were deleted.

**Cause:** Earlier results were recognized by their names alone.

**Fix:** They must also have the type that a run creates, and a profile a known kind. A run's data directory must have the marker
file that the agent now creates. One that a killed run of an earlier release left is refused, and must be deleted by hand.

**Test:** `TestLaterRunKeepsUserFilesThatResembleResults` and `TestLaterRunRemovesTheFilesOfAKilledRun`.
