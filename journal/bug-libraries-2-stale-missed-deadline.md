# libraries-2: after COMMAND has survived the lease's SIGTERM, `shards run` replaces its exit code (open)

**Who found it.** The tester `libraries`. `3a6293b` has it too.

**How it showed.** In an outage of 14 s, COMMAND got SIGTERM, released its shard and kept running. It got the shard again, and 20 s later exited with 3.
`shards run` exited with 9, and the cell counted no crash.

**Cause.** The supervisor never clears `MissedDeadline`.

**Fix.** None; this was only reasoned. Clearing it at the renewal, or at the next grant, would be wrong for a COMMAND that is still shutting down because of that SIGTERM.
It would exit with 0, and a service manager would not restart the worker, or with an error, which would count as a crash. Only a time limit could tell the two apart.

**Test.** `TestCommandThatSurvivedADeadlineKeepsItsExitCode` in `internal/cli` is the expected failure.
