# connectors-7: a partial `rm -r` claimed to have had no effect

**Found by:** the tester `connectors`.

**Symptom:** The cell became unavailable after 512 deletions, and the command exited with code 6. `import` shared the code.

**Cause:** The exit code was that of the last request alone.

**Fix:** It is 1 if an earlier transaction was committed or has an unknown outcome.

**Test:** `TestPartialDeletionDoesNotReportThatItHadNoEffect`.
