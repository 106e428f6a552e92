# operator-1: a second restore lowered or repeated sequencers

**Who found it.** `operator`. The variant with a low floor was a lead in the list of known bugs.

**How it showed.** With a high floor, a cell that was restored twice from one file issued lower sequencers, or the same ones. A restore
with `--floor 1000` after a cold start issued session ID 2001 after 1799497114597437.

**Cause.** A restore added its floor to the counters of the file, whatever the old cell had added since.

**Fix.** A restore raises the counters to the time plus the offset of [consensus-6](consensus-6-cold-start-repeats-sequencers.md),
which a backup file holds. A floor above that becomes the new offset, so a repeated command gives higher values. No rule can make a
restore exceed a floor that only an earlier restore was given, since neither the file nor the command then has it.

**Test.** `TestRestoreExceedsTheCountersOfEveryEarlierCell` in `test/failure/recovery`; its three cases fail without the fix.
`TestReleasedBackupRestores` now expects the counters of its transcripts plus the time of the restore.
