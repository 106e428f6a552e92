# A wrapper script hid the failure of its worker

**Found by** the tester `cli`.

**Symptom.** A worker that a shell script started without `exec` exited with status 1 at `join`, and the drill passed.

**Cause.** SIGTERM ended the shell, which counts as success. The launcher reaped the worker and discarded its status.

**Fix.** If SIGTERM ended the command, the first failure of a process that outlived it becomes the status of the copy. A command that exits
with a status of its own keeps it.

The test later failed once. A wrapper with a pending SIGTERM still reaps a child that exits before the wrapper is scheduled, and its status is then lost.
The launcher now signals parents first, and waits until each has taken a fatal signal. With a wrapper of idle priority, 38 of 40 statuses were lost before, and none after.

**Test.** `TestFailingCopyFailsTheDrill`.
