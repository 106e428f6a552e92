# cli-15: a drill deleted files of the user's command

**Found by:** the tester `cli`.

**Symptom:** With `--output-dir .`, the file `data/bookings.csv` that the command wrote was gone after the run.

**Cause:** The runner removed all of `data/`, although the agent removes its own subdirectory.

**Fix:** It removes `data/` only if that is empty.

**Test:** `TestLocalAgentKeepsFilesThatItDidNotCreate`.
