# reports-3: a descriptor shortage at a start left a stale continuity record

**Found by** the tester `reports`.

**Symptom.** After 50 ms without a free descriptor, a replica ran without its record. A majority then waited for `confirm-disks`, and
the stale record later verified a reverted disk, which lost a write.

**Cause.** `continuity.File.Load` continued after it had failed both to map and to remove the record. Its listing also took a file
that it could not open for one of another user.

**Fix.** `Load` returns an error for a shortage of descriptors or memory, and the supervisor retries, also at the first start. It
returns one too if it cannot rule out a stale record, so a `--runtime-dir` that the replica may not list now stops `serve`.

**Test.** `TestDescriptorShortageFailsTheStartAndKeepsTheRecord`.
