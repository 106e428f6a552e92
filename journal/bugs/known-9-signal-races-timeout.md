# known-9: SIGTERM raced with a routine timeout

**Found by:** the list of known bugs.

**Symptom:** `mirror` exited with code 6 instead of 0 after SIGTERM, which failed `TestMirrorRepairsLocalChanges`. A waiting
`lock` in an outage, and `status`, exited with 6 instead of 143.

**Cause:** An error counted as an interruption only if it wrapped the cancellation. The mirror returned the timeout of its 1 s
wait if the signal came just after that. `lock`, `init` and `confirm-disks` return new errors, and `status` took its cancelled
requests for unreachable replicas. A COMMAND of the mirror that failed just before the signal gave code 1.

**Fix:** After a signal, every `unavailable` error of every command is reported as the interruption. An unknown outcome keeps code
7. `status` and the failure of the mirror's COMMAND check the context. `watch` has no routine timeout.

**Test:** `TestMirrorIgnoresRoutineFailureThatRacesWithSIGTERM`, `TestInterruptedCommandDoesNotReportAnUnavailableCell` and
`TestInterruptedAcquireWithUnknownOutcomeReportsTheSignal`.
