# quorum-3: the upgrade and a restore derived different offsets

**Who found it.** `quorum`, in the fix of [consensus-6](consensus-6-cold-start-repeats-sequencers.md).

**How it showed.** With a high floor, restoring a file from before the upgrade and then one from after it lowered the sequencers.

**Cause.** The restore took the counters as the offset, and the upgrade only their lead over the clock.

**Fix.** The upgrade takes the counters too, if they lead by more than 1,024 cold starts could add. A smaller lead stays the offset,
because doubling the counters of an ordinary cell would make the restore of an earlier file lower them.

That rule was wrong too, and [reboots-1](reboots-1-offset-depends-on-the-state.md) replaced it.

**Test.** `TestRestoresBeforeAndAfterTheUpgradeOnlyRaiseTheCounters` in `internal/core/state`. The tester also found that
`TestReleasedBackupRestores` accepted a counter that was not raised; it no longer does.
