# storage-2: a replica never caught up if verifying a snapshot took 2 minutes

**Found by** the tester `storage`.

**Symptom.** The receiver read the transferred files at its disk's full rate, cancelled with `the transfer made no progress for 2m0s`, and started again.

**Cause.** Verifying the files advanced none of the counters that the stall timeout watches. Nor did converting a snapshot of an earlier release.

**Fix.** Both count their bytes. It has no cost.

**Test.** `TestSnapshotTransferSurvivesASlowVerification`.
