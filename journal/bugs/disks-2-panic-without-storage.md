# disks-2: a replica panicked when its storage failed under load

**Found by** the tester `disks`, and by a run of `TestDivergedReplicaStopsAnsweringAndRejoins`.

**Symptom.** `serve` ended with a nil pointer dereference in `updatePacing`. No release had this bug.

**Cause.** Pacing assumed that a node with a primary has a replica. That ended when [a node without one began to relay](known-20-full-replica-does-not-relay.md).

**Fix.** A node without a replica does not pace its polls.

**Test.** `TestReplicaWithFailedStorageRelaysUnderLoad` in `internal/server`.
