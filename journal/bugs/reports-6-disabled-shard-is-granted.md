# A disabled shard was granted

**Found by** the tester `reports`.

**Symptom.** The successor got `shard_granted` after the disable had been acknowledged.

**Cause.** Only the planner removed the successor, and the release could precede that.

**Fix.** From format 5 on, the successor gets only a revocation, as after a resize. It holds the lock until it answers, and never runs
a handler.

**Test.** `TestShardThatIsDisabledDuringItsMoveIsNeverOfferedToItsSuccessor`, and the simulator's model.
