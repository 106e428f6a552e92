# grants-4: deferred grants overran the disks when the refusals ended

**Who found it.** The tester `grants`.

**How it showed.** On 256 MiB volumes, thousands of shared waiters were deferred. After a few deletions their grants took the free space from 39 MiB to almost none within 1.5 s, and the replicas failed at every start.

**Cause.** Due work adds to the histories with almost no log, so only the measurement every 500 ms saw it.

**Fix.** While space is low, the growth of the unflushed state causes a measurement as that of the log does, and the log waits for its flush. [runbooks-1](runbooks-1-grants-to-waiters-fill-the-disks.md) has the comparison.
The tester's script then passed in three of three runs.

**Second cause.** When the 53,000 waiters closed instead, one or two replicas still failed in two of six runs. A flush that deletes more than it writes cleaned nothing, so a burst of them could take the space
of every rewrite between two compactions. Once the free space is below that for deletions and compactions, each flush now cleans at least one partition. Seven of seven runs then kept 15 MiB or more.

**Cost.** In that state each flush can wait for the rewrite of a partition.

**Test.** `TestGrantsToWaitersCauseAMeasurementOfLowSpace` in `internal/server`, and `TestFlushOfDeletionsCleansOnceItUsesTheSpaceOfCompactions` in `internal/storage/filestore`.
