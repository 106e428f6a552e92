# record-4: above the storage quota, `lockcell put` could not shrink a file

**Found by** the tester `record`.

**Symptom.** Overwriting 200,000 bytes with 1 byte gave `quota_exceeded` with a key, and succeeded without one.

**Cause.** Every keyed write was refused above the quota, before its net change was known.

**Fix.** From state format 5 on, it is executed if it frees more than its stored result takes.

**Test.** `TestKeyedWriteShrinksAFileAboveTheStorageQuota`.
