# The hops of a write

**Problem.** The floor answers a write after four hops and the sync of a majority. lockcell had the same hops, and four further waits.
They were found by reading both programs. No change here has been timed by itself; each is one commit.

| Wait | Change |
|---|---|
| Up to 1.5 ms for the previous entry's commit, or until the next 5 ms tick, since that delay had no timer | One entry in every round. `failover-tuning.md` found that waiting saves 0.5 cores, but paced rounds now bound the entries instead |
| A hand-off to the log writer and back for each announcement of a commit | With no write pending, the commit index is stored with the next write. It was never synced by itself |
| The sync of the gateway's own log, because the Raft library offers only stable entries | Committed entries of the current term are applied at once |
| The sync of the primary's log, because its checksum confirms the answer | The same |

Reads waited for the last two as well, since a read index is usually an entry that has just committed.

**Applying before the local sync.** A committed entry is durable on a majority, so answering from it is safe. The state can then be
flushed before the log has the entry. A start already handled that, as after the installation of a snapshot, at the cost of the
retained log. Configuration changes, admissions and the first entry of a term still wait, so every rule of recovery sees what it saw before.

- Reporting the write as stable to the library early was rejected: it would then read entries that the log writer has not appended.
- Requiring only that the previous entry has the same term is not enough. A pending write can replace an entry of a later term with
  one of that term, and the conflict check would then compare against the replaced one. The term must be the current one.
- The first version truncated the log up to the applied index. The library reads every entry once more to offer it, and panicked in
  4 of 300 seeds.
- A replica with a slow or stalled disk stops applying early, because the rules that move the primary role and the clients rely on its lag.

**The checksum confirmation** adds no hop for a backup's gateway, and one round trip for the primary's. Its request to all voters now
has its own 4 ms timer instead of the heartbeat tick. Adding a checksum to each read confirmation was rejected: it would help only while
the primary's applier is late by less than that.

**Not changed.** An append allocates about five small objects for each follower, and the library copies each entry once. At one entry
per round that is little beside the decoding of its commands.

## Credit

The router's windows free up when the gateway's own replica has applied a request, so they already bounded its lag. A lagging gateway
relays, though, and then only the primary's applier set the pace. The primary now halves the gateways' window for writes for each 40 ms
that a majority lags, beyond 50 ms and a round trip. It has no state but one timed commit, so the credit returns with the first prompt one.

| Option | Result |
|---|---|
| The primary stops proposing | Renewals would wait in its queue, which it cannot sort without decoding the batches |
| Credit by the lag in entries or bytes | Their cost to apply differs by orders of magnitude |
| One queue for everything without priority | Rejected: closes hold their credit for many entries, and a bulk import would delay small writes. The lanes stay, as queues |

A voter that is catching up does not count, or a kill during another replica's replay would throttle a cell that can serve.

The router resent a request that a later one had overtaken, with a backoff. Connections are ordered and report every loss, so that is
gone. One timeout remains, for a lane without any answer for 2.5 s: a primary can answer a relayed request with `UNAVAILABLE` and stay
the primary. The primary's queue keeps its bound for a sole voter with a stalled disk.

## The Raft adapter

`internal/core/raftadapter` has every call into the library's state machine and the five kinds of message that lockcell fabricates. Its
types stay those of `raftpb`, which the log stores; a second set would cost a copy for each entry.
