# connectors-5: `shards run` dropped the second signal

**Found by:** the tester `connectors`.

**Symptom:** After SIGTERM to the process group had started the drain, COMMAND did not get a SIGTERM to `lockcell` alone.

**Cause:** The first signal stayed in the detector of signals to the group, so the second was taken for one that COMMAND already
had.

**Fix:** The drain consumes its signal from the detector.

**Test:** `TestSecondSignalReachesTheCommandAfterOneToTheGroup`.
