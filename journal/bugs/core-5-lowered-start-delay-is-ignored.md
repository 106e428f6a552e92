# A starting group ignored a new start delay

**Found by** the tester `core`.

**Symptom.** After a change from 30 minutes to 3 s, no shard was granted.

**Cause.** Only a join computed the times of the start.

**Fix.** From format 5 on, a change of the delay computes them again.

**Test.** `TestLoweredStartDelayAppliesToAStartingGroup`.
