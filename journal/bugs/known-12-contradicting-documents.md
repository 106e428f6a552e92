# known-12: documents contradicted each other

**Found by** the list of known bugs. Each statement had been written in two places, and only one was complete. No behavior changed, so there is no new test.

| Subject | Now |
|---|---|
| An outage and session deadlines | data-model.md has the rule of P5, which `TestExtensionGrowsWithTheOutage` checks |
| The 12 s lease | P5 says that it is a default, and how much of it a crash leaves |
| The wall clock | operations.md says that sequencers rely on it after a restore or lost writes. No disk then knows the last one that was issued |
| Audit records | security.md lists changes of shard groups, which were already recorded |
| Lock-delay | The references of both clients say that it also follows a revocation |
| What a drill checks | guarantees.md says that it sees no votes or syncs, and can be inconclusive |
| The takeover in `TestFlowControl` | guarantees.md has the test's 14 s instead of 16 s |
