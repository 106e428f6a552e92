# `unlimitcpu` kept the limit of a stopped replica

**Found by** the tester `cli`.

**Symptom.** After `limitcpu`, `stopnode r1`, `unlimitcpu` and `revivenode`, r1 ran in its limited cgroup.

**Cause.** The step selected only running and paused members.

**Fix.** It selects all members.

**Test.** `TestUnlimitCPUAppliesToStoppedReplica`, which needs the right to create cgroups.
