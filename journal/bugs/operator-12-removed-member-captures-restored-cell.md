# operator-12: a removed member made restored replicas join the destroyed cell

**Found by** the tester `operator`.

**Symptom.** A removed member was left running during a restore. `init` then failed, and `status` said that every voter had lost its data.

**Cause.** It sent its genesis to every uninitialized replica of its last membership.

**Fix.** A replica that is not in its own membership sends no genesis.

**Test.** `TestRemovedMemberGivesNoReplicaItsCell` in `internal/testing/sim`.
