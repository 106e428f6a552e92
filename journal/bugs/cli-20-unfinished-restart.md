# A restart that never became ready counted as a running replica

**Found by** the tester `cli`.

**Symptom.** After 15 s with one replica stopped and one waiting on an empty disk, a correct cell failed P6.

**Cause.** The interval of a restart ended at its ready time, which was 0.

**Fix.** It ends at the next start of that replica, or with the run. The timeline shows it too.

**Test.** `TestUnfinishedRestartLastsUntilTheNextRestart`.
