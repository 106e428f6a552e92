# consensus-8: `init` after a wipe granted a lock that was still held

**Found by** the tester `consensus`.

**Symptom.** All data directories were deleted, and the replicas were started and initialized again. The new cell granted a lock that a
client of the old one considered valid for 10 s more.

**Cause.** Only a restored state delayed its grants.

**Fix.** A start that finds the continuity record of another Raft ID with a log, for the same data directory, sets a flag in its own record.
The flag survives restarts and further wipes until the replica has a log. If any founding member reports it, the genesis suspends
grants for the longest lease plus the longest lock-delay. It needs state format 5. A restored cell keeps its `--grant-delay`.

**Cost.** Such a cell grants no lock for 2 minutes, even if the old one had no client. `lockcell dev` and drills delete their records when they end.

**Not fixed.** After a reboot of all machines, in new pods or with other paths, disks and tmpfs are exactly those of a first installation, and
the old holder may be unreachable. Only a delay in every new cell would cover that, which would add 2 minutes to each first start.

**Test.** `TestInitAfterAWipeGrantsNoLockOfTheEarlierCell` in `internal/server`. Its case without a record is an expected failure.
