# A loss of the majority inside a partition was not checked

**Found by** the tester `cli`.

**Symptom.** After `partition r1,r2` and `stopnode r1`, `majority_loss_ms` was 0 and P7 had no evidence.

**Cause.** The size of the named side included its stopped members, and those that a second partition separated.

**Fix.** The [components](cli-10-partition-names-majority.md) contain only running members and follow all partitions.

**Test.** `TestMajorityDependsOnTheRunningVotersOfEachSide`.
