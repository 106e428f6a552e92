# A mirror's COMMAND survived SIGKILL of the mirror

**Found by:** the tester `cli`, by reading.

**Symptom:** COMMAND ran on without a timeout, and could apply its old version after that of a restarted mirror.

**Cause:** Only the mirror itself ended COMMAND.

**Fix:** On Linux the kernel kills COMMAND's process group when the mirror dies, through a pipe as [for
`lock`](../decisions/lock-command-supervisor.md).

**Test:** `TestCommandDiesWithTheMirror`.
