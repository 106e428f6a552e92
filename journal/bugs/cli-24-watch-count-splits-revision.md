# cli-24: `watch --count` stopped within a revision

**Found by:** the tester `cli`.

**Symptom:** A loop over `--after-revision N --count 1` never printed the second file of a transaction.

**Cause:** The command exited at the Nth event, but a watch resumes only after a whole revision.

**Fix:** It also prints the remaining events of that revision, so it can print more than N lines.

**Test:** `TestWatchCountEndsWithAWholeRevision`.
