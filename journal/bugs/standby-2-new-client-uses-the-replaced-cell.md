# standby-2: a new client wrote to the cell that a promotion had replaced

**Symptom.** The voters were cut off from their promoted standby members, and a client reached both. If a voter answered first, the client used the old cell
and lost its writes. Otherwise it failed with `the endpoints belong to different cells`. A running client never left an old voter that answered without a majority.

**Cause.** A new client skipped the standby members, so that a distant or dead one would not delay each start. Any second cell counted as a conflict.

**Fix.** The old cell cannot know of the promotion, but it knows when one is impossible. A promotion needs three members that have had no primary for 5 s.

- A standby member renews its registration each second, with the time of the last entry that it has applied.
- A serving member sets `excludes_promotion` in its hello unless three of those times are over 3 s behind its own latest entry, or the cell is sealed.
  Both times are from the primary's wall clock. The lease clock would not do, because it stops while the old region is down.
- Without that flag, a new client also asks the standby members among its endpoints, all at once.
- A promoted cell says so, and wins against its ancestors, also for a running client that the old cell does not serve.

| Rejected | Why |
|---|---|
| Always ask the standby members | Each command would pay a handshake with the other region, and 0.7 s while one member is down |
| Prefer every successor | A restore for a test, made without `--copy`, would silently take the clients that list both cells by mistake |
| The client carries the news to the old voters | Any client could then stop a cell for good. The announcement would need a signature, and the voters a second way to verify one |
| Running clients also search while the flag is unset | A fleet would dial the standby members whenever those lag, which is when they can least afford the handshakes |

**Cost.** While three standby members are unreachable, each new client that lists them waits 0.7 s. These are the times of 20 runs of `lockcell get`, in network
namespaces with TLS, three voters and three standby members 70 ms away. The spread exists because a client dials its first endpoints in a random order.

| Standby members | Least | Median | Most |
|---|---|---|---|
| Current | 0.03 s | 0.24 s | 0.47 s |
| Unreachable | 0.73 s | 1.06 s | 2.20 s |
| Promoted, while the old cell serves | 0.32 s | 0.32 s | 0.34 s |

In the last case all 20 commands used the promoted cell, and so did six clients each of Java, Python and asyncio.

**What remains undecidable.** The old cell still gets these clients, and their writes are lost:

- A new client that no promoted member answers within 0.7 s. It cannot tell them from stopped standby members, which must not stop the cell.
- A client that started before the new cell was formed, for as long as the old cell serves it.
- A new client whose first hello comes from an old member that has just resumed, before that has applied its first new entry. The same holds if the primary's
  clock has stepped back by the length of the separation.

**Tests.** `TestNewClientThatReachesBothCellsUsesTheSuccessor`, `TestNewClientWaitsForStandbysOnlyIfThreeAreAbsent` and
`TestClientFollowsAPromotionAlthoughAReplacedVoterAnswers` in `internal/cli/promotion`. Python's `test_placement.py` and Java's `TransportTest` have the first and the last.
