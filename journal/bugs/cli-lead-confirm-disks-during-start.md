# `confirm-disks` just after a start waited for its whole timeout

**Found by:** the list of known bugs.

**Symptom:** The command waited for a minute, and then blamed `--endpoints`.

**Cause:** A replica that has not opened its data directory confirms nothing, and answers with its status. The command took that
for a confirmation.

**Fix:** It counts as a refusal, with exit code 6 and the advice to repeat the command.

**Test:** `TestConfirmDisksReportsAReplicaThatIsStillStarting`.
