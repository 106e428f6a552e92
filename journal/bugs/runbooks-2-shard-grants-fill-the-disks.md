# runbooks-2: one worker's join and close stopped a full cell for good

**Who found it.** The tester `runbooks`.

**How it showed.** On 256 MiB volumes that refused only writes, a worker with a value of 1,000 bytes joined a group of 100,000 shards. The grants left 2 to 6 MiB free,
and the worker's close failed every replica with ENOSPC.

**Cause.** A short entry grants 1,024 shards, and each grant stores the worker's value twice. The measurement of space counted the unflushed log and keys, but no buffered value.
It also ran only every 500 ms, or after the log had grown.

**Fix.** The measurement includes the buffered values that exceed the unflushed log. Counting all of them would count each file twice, and refuse acquires during a burst of writes.
While the primary's disk is low, the planner pauses for one measurement after each full command. The same run now stops at 20 MiB free, and `rm -r` recovers the cell.

**Cost.** Below three reserves of spare space, a backlog of shards is assigned at about 2,000 a second.

**Not covered.** The pause follows only the primary's disk, and refused writes in the unflushed log can hide as many bytes of values.

**Test.** `TestSpaceIncludesBufferedValuesThatAreNotInTheLog` in `internal/storage/datadir`. `TestPlannerPausesAfterEachFullCommandWhileSpaceIsLow`
in `internal/server` covers the pause.
