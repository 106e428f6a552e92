# A cold start that survives an old disk

**Problem.** Copy the directory of a running replica with `cp -a`, let a bare majority that includes it commit a write, stop
everything, copy the files back in place and start that replica with the two that lack the write. After 2 s the cell served
without it. The inode check misses the copy, because `metadata` changes only at a start. The manual called this a limit that
needs three independent faults, but operators restore copies precisely when a cell has lost its majority.
`TestOldDiskCompletesNoMajority` failed in all four variants.

**Options.**

| Option | Why not |
|---|---|
| Rewrite `metadata` periodically | Leaves a window, and misses a reverted volume altogether |
| A longer wait for absent voters | The same loss, later |
| Four of five after every restart | Three crashed processes and two dead machines would need an operator |
| All voters after a power loss | Safe with two old disks too, but one machine that does not boot is the usual outcome of a power loss |
| **A record on tmpfs, and four of five without it** | Chosen. It costs an operator when two of five are down and a third has rebooted |

**Corrections to the first design.**

- *Four votes are not enough.* C votes for the absent A in term 3, which no other replica knows, and is rolled back. B, C, D
  and E elect D in term 2, and an entry commits on B, C and D. E then receives A's request, and A wins without the entry.
  That is one old disk and one absent voter. Spin finds it in `cold-start-forgotten-vote-without-FIRST_COMMIT_QUORUM`. The
  first entry of a term now needs the same quorum as the votes. An election in which every voter voted is exempt. Otherwise
  a cell of three with one replica far behind would wait for that replica's snapshot; four of five still do.
- *A count of log writes does not order disks.* After one rollback, an image of the abandoned history can have the higher count.
  It would also have changed the log's format. The record holds the last entry's index and term instead, and the log must
  contain that entry. That position is not monotonic, since a new primary truncates logs, so the record is lowered before
  such a write. Otherwise a kill between the sync and the update would make an intact disk outdated.
- *Raising the counters in the winner's first proposal is too late.* The library's empty entry can commit alone. Its voters are
  then verified, the winner crashes, and its successor sees no reason to raise anything. The floor entry is appended with the
  empty one, and an acknowledgement of only the first is lowered by one. Dropping it would stall a follower whose
  append ends exactly there. Raising the counters at every election would be simpler, but would make every failover depend on the wall clock.
- *A counter that is ahead of the clock grows by 2³², not by the floor as in a restore.* A single replica in a container makes
  such a start at every restart, and would pass 2⁶³ after 5,000 of them.
- *The replica with the lost entries could win.* If their term is above the new primary's, it is elected on its return, and the
  majority finds a conflict in its own logs. Such a cold start therefore skips a million terms, a month of failovers every 3 s.
- *A snapshot hid the conflict.* When the replica returns days later, the primary has truncated the entries that would show it. The
  configuration keeps the first positions of the last 16 such terms, and heartbeats carry them until the follower matches an entry.
  They first went in the snapshot's header. That lost a race: the first heartbeat's state checksum could arrive before any append or
  snapshot, and the only copy of the lost writes was set aside as ordinary damage, which is deleted later.
- *An outdated disk is not set aside.* Restoring every replica from a copy would leave no data in use, and `lockcell dev` would
  then form an empty cell. The replica does not vote and catches up from its log, or an operator accepts the loss.
- *A fixed file or directory name in `/dev/shm` can be occupied by another user.* The name is random, and a replica reads its own
  user's files to find its record. A key of the path alone would verify a directory that was left behind by a move, and one of the
  Raft ID alone would mix up a cell and its clone.

**Removed.** The separate waits of 0.5 s and 2 s, their restart whenever an elector disappeared, the stored cold-start electorate,
and the rule that left the election to a caught-up majority (`DEFER_TO_CAUGHT_UP`). A verified replica waits for nothing but the
master lease. One timeout stays: an unverified replica respects every log that it has heard of in the last 2 s. The quorum does
not need it, but without it two old disks could outvote a fifth replica that starts a moment later.

**Not solved.** A record cannot know that its disk has run on another machine since. If that disk is then reverted to its state
at the move, and returns before the first machine reboots, it is verified.

## A conflict that looked like damage

`TestConfirmedOldDiskReissuesNoSequencerAndTheLostDataIsKept` failed in 1 of 40 parallel runs: the returning replica set its data aside
over a checksum, not as a conflict. While it was writing, it compared only the entries that it had replayed. It now also compares those up
to the commit index that its log held at the start. The test then passed 84 of 84 runs. The cause was inferred from one log.
`TestRestartedReplicaDetectsAConflictDuringAWrite` fails without the change.
