# `lock` ended a stopped process of its caller

**Symptom:** A paused replica of the Python test `test_counter_and_watch_are_exact_during_failovers` ended without any output, once.

**Wrong guesses:** The replica does not end by itself: it survived 3,000 pauses. A pending SIGTERM would have been logged. A trace of the CLI's
tests showed no SIGKILL for a process ID that could have been reused. SIGHUP for an orphaned process group seemed impossible, because the other two
replicas were in the same group and survived.

**Cause:** The supervisor starts COMMAND in the caller's process group, and then leaves the session. In between, COMMAND has a parent in another group of
the session. If the caller's group is otherwise orphaned, as under `setsid` or cron, the exit of COMMAND in that interval orphans it again. The kernel then sends SIGHUP and
SIGCONT if the group has a stopped member. On the kernel of the test machine, the running members got only SIGCONT. `lockcell lock /a -- true` ended a stopped process in
8 of 200 runs on a busy machine. A test of the status page runs that command, in the one process group of all steps of `.ci/run`.

**Fix:** An idle process is a second such member until the supervisor has left the session. Then 0 of 200 runs ended the process.
Joining the caller's group before the start would need no process, but a SIGSTOP for the group could then stop the supervisor while COMMAND already runs.

**Test:** `TestExitOfTheCommandSendsNoSignalToTheCallersProcessGroup`.
