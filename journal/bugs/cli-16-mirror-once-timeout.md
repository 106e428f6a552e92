# cli-16: `mirror --once` ignored `--timeout`

**Found by:** the tester `cli`.

**Symptom:** If the cell stopped while the files were read, the command waited without limit and kept the directory's lock.

**Cause:** Only a preliminary request had the timeout.

**Fix:** With `--once`, each request of the mirror has it. One timeout for the whole snapshot would fail large trees on a healthy
cell.

**Test:** `TestMirrorOnceTimesOutWhileItReadsTheFiles`.
