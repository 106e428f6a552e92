# libraries-2: after COMMAND has survived the lease's SIGTERM, `shards run` replaced its exit code

**Who found it.** The tester `libraries`. `3a6293b` has it too.

**How it showed.** In an outage of 14 s, COMMAND got SIGTERM, released its shard and kept running. It got the shard again, and 20 s later exited with 3.
`shards run` exited with 9, and the cell counted no crash.

**Cause.** The supervisor never cleared `MissedDeadline`.

**Fix.** The supervisor reports the time of the missed deadline, and `shards run` records when COMMAND last owned a shard under a sufficient lease.
If that is later, COMMAND has survived, and its exit code counts.

The grant alone is not enough, because it can reach a COMMAND that is still shutting down. That one would exit with 0, and a service manager
might not restart the worker. So 0, SIGTERM and SIGKILL still give 9 until `--release-timeout`, the time that COMMAND has to stop its work, has
passed. Any other status counts at once: a shutdown that fails is reported as the crash that it is.

**Test.** `TestCommandThatSurvivedADeadlineKeepsItsExitCode` in `internal/cli`.
