# Answers and snapshots from a diverged replica

**Problem.** Replicas compared checksums every 100 ms. A replica that had applied an entry incorrectly answered from its state
until then, and could grant a lock that no other replica had granted. A snapshot was installed unconfirmed after 1 s, even while
a running voter contradicted its sender.

## Answers

| Option | Result |
|---|---|
| Compare more often | Only shortens the time |
| A majority's checksum before every answer | A backup of five needs two reports: one more round trip through the primary, or reports between all pairs |
| The checksum in the next append, or in the read index | No new message, but a lone write would wait for an entry that may never come, and a read can observe a later index than its read index |
| One other replica's checksum before every answer | Chosen. Independent faults do not produce equal checksums, and a deterministic bug is equal on a majority too |

The primary learns of a commit half a round trip before the backups, so its report arrives about when they have applied the
entry. The costs are one small message to each member and one back for each applied batch, one more round trip for clients of the
primary's own gateway, and that an answer waits for a second replica's fsync and apply. They were not measured.

A slow or dead primary must not hold up answers, so after one heartbeat interval a replica asks all voters. The first design
measured that interval from the last confirmation. A witness that lagged steadily would then never have been replaced; it now
counts from the oldest unconfirmed output.

The comparison with a majority remains for the decision to discard data. Two equal checksums are enough to answer, but they
should not be able to make three replicas discard theirs.

## Snapshots

A snapshot now needs the same confirmation by one other replica, without a time limit, unless its sender is the *sole source*:
no other undamaged voter is running with those entries, and none has contradicted it.

Seed 363 of the first version stopped for ever. Of five replicas, two needed a snapshot, two were correct, and the diverged
primary saw no majority against it. A primary now also resigns if two voters contradict it and none confirms it.

**A dispute.** Two replicas disagree, and all others are stopped or need a snapshot. Both scrub themselves, which decides if a
damaged record was the cause. Otherwise nothing in the cell can tell which is right. It used to take the primary's side; now it
answers nothing and reports `state_disputed`. In the simulation an operator then empties the diverged replica: in 11 of 3,000 seeds.
Two more of them timed out, because that operator expected the cell to decide whenever the third replica had once applied the
incorrect entry. It cannot, if the two have restarted since: they then remember no checksum as old as its state.
One seed in 4,000 showed the same in a cold start of five. Two correct replicas had restarted at different indexes, and could reach a
common one only by a commit, which needed a fourth voter, which needed a snapshot. Storing the latest checksums would decide some of
these disputes. It was not built: it adds a write to every batch, for a case that takes a divergence and three more faults.

## Snapshots that the next commit depends on

Five of 30,000 new seeds failed, and one of the next 4,000, for four reasons. In each, nothing could commit before a snapshot was installed, and a rule
assumed that something would. The first guess, a missing confirmation, was right for only one seed. The scripts are in
`internal/testing/sim/state_source_test.go`.

**An unadmitted voter counted as stopped** (seed 73413631). A correct voter restarted one entry behind the diverged primary, so
they had no checksum to compare. Its admission needed a commit. The primary called itself the sole source and passed its state on.
It now waits for a restarted voter whose log it can continue. It resigns after about 4 s without a commit, and the election admits
that voter. A correct primary in the same position also waits those 4 s instead of 1 s. It waits only once for each phase of a
peer's start, or a voter that can join no election would stop an intact majority.

**So did an admitted voter with a later state** (seed 82000663). It had restarted at index 68 and remembered no checksum for the
diverged primary's 67. The primary now waits for it too, and proposes no client entry, so that this voter has an equal log and can win
the next election. Its commit index then brings both to 68. The library has no call that gives a leader a follower's commit index. If
the same primary wins again, it is the sole source as before.

**A dispute outlived the proof that the peer was wrong** (seed 73401093). The diverged replica was rolled back to index 35, but its
log kept the disputed entry 38. The two others agreed at 35 and it differed, yet only a confirmation at 38 ended the dispute. A
different checksum at a confirmed index now ends it too. Ending it for every outdated disk was rejected: of five replicas, that
peer can be the correct one.

**A damaged replica won every cold start** (seeds 73302408, 73310954, 73407259). Its snapshots were refused, and it transfers its
role only after a commit. It resigned every 4 s, but kept the longest log: acknowledgements are held until the first commit, so a
backup receives only one append of the term's entries. The first script passed, because all of its writes fitted into one. A damaged
primary now proposes no client entry before its first commit, so an intact backup gets the whole log and wins. It also ranks last until
it has caught up, since two damaged replicas could win in turn. Withholding the entries on every new primary would add a commit to
each failover, and a damaged replica that declined to campaign would block a cold start that needs its log.

## Disputes with a state that no longer exists

Three of 60,000 further seeds timed out. In each, a correct primary kept a dispute with a diverged peer that had been rolled back
since. It was therefore never the sole source, and the snapshot that the next commit needed was never installed.

**A delayed report started the dispute** (seeds 93317846, 93317961). The report of the diverged process arrived 1.5 s and 2.4 s after
the rollback. Only a status of a recovering peer without the entry ended a dispute, and a cold start had admitted the peer by then.
A status in any phase now ends it, if it echoes a status that the primary sent after the dispute began. Accepting every status of
an admitted peer was rejected: a delayed one, from before a correct peer caught up, would end a valid dispute.

**The dispute was recorded at the last differing index** (seed 93417996; indexes without the leading 4294967). The report differed
from 299 to 303. The peer was rolled back to a log that ended at 303, applied up to 302 correctly, and confirmed the primary there. That
refuted the report, but the dispute waited for a confirmation at 303. A confirmation at the first unconfirmed differing index now
ends it. The comparison with the peer's log still uses the last index, since the first would end fewer disputes.
With the fix this seed requests one more scrub and takes another schedule, so only its script shows that the case is fixed.

By the code, one variant remains, which no seed has shown: an outdated peer whose log keeps the disputed entries, and whose commit
index is below all of them. An operator then has to empty its data directory.
[Two later seeds](simulation.md#two-timeouts-in-105000-seeds-on-128de50) showed it, and the rule changed.

## Stored disputes

A dispute existed only in memory. In seed 406501353 both of its replicas stopped, and the diverged one returned as the sole source. A
script showed the same for a cell of five whose correct replica lost its disk, because an empty directory counted as an operator's decision.

| Option | Result |
|---|---|
| Never be the sole source after a restart, until a peer confirms the state | A correct primary that restarts would stop a cell with an intact majority, without any divergence |
| Wait longer for a restarted voter | In that seed it was cut off |
| Tell the receiver of the dispute | It can restart too, and has often just lost its disk |
| **Store the dispute with the identity** | Chosen. It costs one write when a dispute begins or ends |

The record has the peer's checksum, so a replica whose replay undoes a fault in memory confirms itself against it. A restart and an empty
directory had been the operator's two ways to decide, and faults can imitate both. `--confirm-disputed-state` replaces them.

## Access rules of a watch

A watch batch held only confirmed events, but the newest applied rules authorized it. A diverged replica could therefore disclose events,
or end a permitted watch with a denial. Each output now carries its immutable rules, and the gateway uses those of the last confirmed one.
Waiting until the newest rules are confirmed was rejected, because frequent changes of the rules would stop all watches.

## What stays open, and why

A sole source that has diverged passes its state on. In a cell of three that takes, at once: replica B is behind the retained
log; A applies an entry incorrectly; and C stops before A has seen its checksum for that entry, or A crashes before it has stored the dispute.

B then sees one running replica, whose records match its digest. It would see exactly the same if A were correct and C had merely
crashed, and P7 requires the cell to serve in that case. The entries are gone, so B cannot repeat them. No rule can tell the two apart:

| Option | Why not |
|---|---|
| Wait for C or for an operator | One crash would stop a cell whose majority is intact, whenever the third replica has been away for long. That is an ordinary event, and the case that it guards against has lost a majority's correct state |
| Flush only confirmed states, and send the flushed one | Closes it for a fault in memory, not for a state that was already wrong on the disk. It also makes flushes, and so the log's truncation on a full disk, wait for a peer, and no peer remembers the checksums of a long replay |

No client has seen C's version of the disputed entries, since C had no confirmation either. When C returns it is outvoted, and
its data is set aside, not deleted. The simulation ends a run in this case only, and fails if the sender had heard of a dispute.

Seed 82003731 is this case, but fails. The correct peer is dead, and the diverged primary has restarted at index 114. The simulation
counts the receiver's checksum for index 102 as a dispute, although the primary has none to compare it with. Storing
the latest checksums would close it.
