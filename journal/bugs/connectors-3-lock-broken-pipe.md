# connectors-3: a closed standard error killed `lock`

**Found by:** the tester `connectors`.

**Symptom:** After its log reader had exited, the log line of a certificate renewal killed `lock`, and so its healthy COMMAND.

**Cause:** Unlike `shards run`, it had no handler for SIGPIPE.

**Fix:** It installs the same handler.

**Test:** `TestLockSurvivesAClosedStandardError`.
