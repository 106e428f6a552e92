# ballots-2: a reboot erased a fence, and a truthful confirmation lost a write

**Who found it.** `ballots`, in the fix of [reports-1](reports-1-clone-beside-a-lagging-voter.md).

**How it showed.** B voted in an election that A committed with a clone of C, and missed its entries. B rebooted, the original of C returned, and
`confirm-disks` let the two elect a primary without an acknowledged write. B's disk was current.

**Cause.** The vote was on the disk, and its fences only in the continuity record.

**Fix.** The fences are the *vote metadata* of the Raft log: one record, which shares the sync of the vote, and which each checkpoint repeats. Their
removal is written after the entries or the snapshot that replace them. The continuity record has the layout of `3a6293b` again. A candidate that
loses only through a fence now names the voter and the remedy in its status, because a reboot no longer ends that wait.

| Option | Decision |
|---|---|
| Store them with the identity | A second sync and a new file for such a vote, which fails on a full disk |
| A confirmed disk whose vote is in a later term than its log counts for less | Every failed election before a power loss would defeat `confirm-disks` |
| A record after each checkpoint | A crash between the two would lose the fences |
| **A record in the log, and a second kind of checkpoint** | Chosen. Segments are preallocated, so it fails only where the vote does |

**Cost.** Two record kinds in data directory 5, and 514 bytes in each checkpoint after the first fence. A removal waits for the next log write, so a
restart before that restores the fence until the next delivery.

**Test.** `TestCloneSupersedesTheOriginalOnAConfirmedDisk` in the simulation, also on files. The model and fault tests of `internal/storage/raftlog`
now write vote metadata too.
