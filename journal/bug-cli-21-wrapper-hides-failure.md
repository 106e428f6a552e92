# A wrapper script hid the failure of its worker

**Found by** the tester `cli`.

**Symptom.** A worker that a shell script started without `exec` exited with status 1 at `join`, and the drill passed.

**Cause.** SIGTERM ended the shell, which counts as success. The launcher reaped the worker and discarded its status.

**Fix.** If SIGTERM ended the command, the first failure of a process that outlived it becomes the status of the copy. A command that exits
with a status of its own keeps it.

**Test.** `TestFailingCopyFailsTheDrill`.
