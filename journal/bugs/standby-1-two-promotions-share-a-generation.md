# standby-1: two sets of standby members formed cells of one generation

**Symptom.** Three standby members were removed while they were cut off, and three others took their place. Both sets could be promoted to generation 1,
so the sequencers of the two cells interleaved. The same happened without a removal, if five members were added beside the three.

**Cause.** Each set was a majority of the standby members in its own state.

**Fix.** The outdated set has the same evidence as in a correct promotion, so only the current set can act. The state counts the removals of standby
members. Let *k* be that count plus the registered members that a promotion leaves out. The promotion skips *k* − 2 generations if *k* is at least 3.

Of two disjoint sets that are each a majority of their state, the later state has the higher *k*, and that is at least 3. The reason is that the earlier state
has fewer members outside its set than in it, so the later set needs added members or is smaller. The newer state therefore wins, whichever set is promoted first.
[`promotion.pml`](../../model/promotion.pml) checks that for eight members.

A state before format 6 records no standby members. Its promotion needs `--after-generation`, as that of a minority does.

| Rejected | Why |
|---|---|
| Refuse the current set until the operator names a generation | It orders nothing if the outdated set is promoted second, and it delays a recovery |
| Skip one generation for three removals | Five of eight members, and then the other three after the removal of those five, would skip equally |

**Limits.** A cell that has removed *n* standby members spends up to *n* of about 200 generations at its next promotion. `--after-generation` replaces the rule.
A further promotion or restore of the outdated set's cell knows nothing of the other cell, as in [reboots-1](reboots-1-offset-depends-on-the-state.md).

**Tests.** `TestPromotionOfCurrentStandbysOutranksThatOfOutdatedOnes` and `TestPromotionBeforeTheUpgradeNeedsAGeneration` in `internal/cli/promotion`.
