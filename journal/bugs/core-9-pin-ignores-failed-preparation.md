# A pin moved a shard whose preparation had failed

**Found by** the tester `core`.

**Symptom.** The healthy owner was revoked, and the shard failed on the pinned worker for good.

**Cause.** A pin accepted a failing target, and moves to failing workers skip the preparation.

**Fix.** A pin moves a shard only to a healthy worker, always with a preparation, and does not hold a shard on a worker on which it
fails. Cost: a pin waits for the backoff of its worker.

**Test.** `TestOwnerKeepsAShardThatItsPinnedWorkersCannotPrepare`, `TestShardThatFailsOnItsPinnedWorkerMovesForTheBackoff`.
