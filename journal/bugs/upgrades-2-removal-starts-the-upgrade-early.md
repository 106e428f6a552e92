# upgrades-2: the removal of the last voter of an earlier release started the upgrade too early

**Who found it.** The tester `upgrades`.

**How it showed.** Of two voters, `member remove` took out the one that ran `3a6293b`, while clients wrote. That voter then failed at every start with
`unsupported state format`, and the other could not elect itself. The cell stopped in 9 of 10 trials.

**Cause.** A removal passes through a joint configuration, whose members already omit the voter although its quorum needs it. The primary saw only
members of this release, and proposed the upgrade before the entry that ends the joint configuration.

**Fix.** It proposes no upgrade in a joint configuration. That only delays the upgrade by one commit. The cell stopped in 0 of 20 trials.

**Test.** `TestUpgradeAwaitsTheEndOfAnEarlierReleasesRemoval` in `internal/testing/sim`. The simulator's reference state always began at the newest
format, so it reported a false divergence at an upgrade. It now begins at the format of the genesis, as the replicas do.
