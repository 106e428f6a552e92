# A crashing COMMAND of `shards run` got its share after every restart

**Found by** the tester `cli`.

**Symptom.** It took 8 shards from healthy workers at each of 7 starts.

**Cause.** Only an expiry counted as a crash, and `shards run` closes its session.

**Fix.** `shards run` reports a failure first. From format 5 on, the close of a failing worker's session without a drain is a crash,
for every client. Letting the session expire would have left the shards unserved for a lease, and counting every close would have
penalized ordinary restarts.

**Test.** `TestWorkerThatFailsAndClosesItsSessionInALoopGetsNoShards`, `TestCrashOfTheCommandIsReportedAsAFailure`.

A first version left the close to the client and missed one crash in seven. By reading, the worker had left the group first, so
`shards run` now closes the session itself.
