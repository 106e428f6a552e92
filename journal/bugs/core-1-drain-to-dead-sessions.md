# A drain gave shards to the dead sessions of a crash loop

**Found by** the tester `core`.

**Symptom.** Ten drained shards stayed on dead sessions for up to 11 s.

**Cause.** Each dead session had a share, so the healthy workers exceeded 4 times theirs and ranked last.

**Fix.** Unresponsive workers have no share, nor have those in a crash backoff until they have outlasted half a lease. Omitting the
latter altogether would give the survivors of a fleet's crash all its shards.

**Test.** `TestDrainDuringACrashLoopGivesNoShardToADeadSession`; `TestRestartsOfACrashedFleetLimitTheShareOfItsSurvivor` guards the
other side.
