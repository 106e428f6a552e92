# reports-1: a cloned member gave the cell two primaries

**Found by** the tester `reports`.

**Symptom.** A copy of a member's disk started under the same name while the original ran or was paused. In a partition each formed a
majority with one other voter: two sessions held one lock with one sequencer, and an acknowledged write was lost.

**Cause.** The admission of a start revoked nothing. Votes, acknowledgements, heartbeat replies and read confirmations counted by Raft ID,
which both processes had. Without a partition, links that alternated between the two lost a committed entry in the simulation.

**Fix.** A start on a disk that is not verified is a new *incarnation*. Its admission entry names the Raft ID, the configuration stores the
latest one, and every answer carries its sender's. A candidate or primary ignores the earlier incarnation once its log holds the entry, and
counts the new one once the entry has committed. The winner of a cold start appends such entries for its voters, and they commit with its
first entry. A process that sees its successor's entry stops before it stores it, and starts again with an outdated disk.

| Option | Decision |
|---|---|
| Refuse the second process in the transport | Not enough: a paused original cannot be told from a dead one. Done for availability (reports-4) |
| The original stops when it sees the admission | Not enough: in a partition it never does |
| Count only the latest admitted start | Breaks P7a: after crashes of a majority, no start can be admitted |
| A new Raft ID for each unverified start | Every reboot would be a joint change, during which the member has no vote that survives a power loss |
| **Verified starts inherit the incarnation from their own log** | Chosen. A process crash changes nothing, and nothing new is stored locally |

After a unanimous cold start, any majority commits the first entry. A [fence](reports-1-clone-beside-a-lagging-voter.md) keeps a verified voter
that missed it from electing a primary with the superseded process. Checksum reports are not filtered: a superseded process holds a prefix of
the committed log, so its checksum is as good a witness as any, and two processes of one name exchange no messages.

**Cost.** A start reads its unapplied log once more. A rebooted voter whose vote arrives after the end of a cold start needs one more commit.
A read index has 8 more bytes for each voter. Earlier releases would not store incarnations, so a cell records them only from state format 5 on.

**Tests.** `internal/testing/sim/clone_test.go` and `model/incarnation.pml`.
