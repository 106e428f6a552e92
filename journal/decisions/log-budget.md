# One budget for the log

**Problem.** Each gateway had a credit of 1 MiB for small writes and as much for large ones, and the primary proposed whatever arrived.
Nothing related those bytes to the rate of replication, and a renewal waited behind all of them. Sixteen writers of 1 MB transactions
on links of 100 Mbit/s stopped small writes for 44 s, and all six locks were lost. A tree of gateways did worse: its queues between members overflowed.

**Decision.** The primary admits writes to the log within one budget, from three queues, and divides the gateways' credit from that budget.
[The last section](#the-rules-in-full) has the rules.

## Why the budget is spent at the primary

The first plan was to divide the budget down the tree, and to let the gateways enforce it. It was not built, for these reasons:

- A share follows the demand only as fast as reports travel, which is 100 ms for each level. The backlog of a failover would wait for that.
- The budget of a slow link is about 100 kB, and one write can have 1 MB. Some member must decide whose turn it is, and the primary's queue does that without a message.
- The primary can order batches without decoding them, if a gateway sends its lanes in separate batches. [commit-path.md](commit-path.md) had overlooked that.

Credit thus no longer has to be exact. It only keeps the primary's queues well below the timeout of a call.

A window that each gateway derives from its own latency was rejected on paper. A gateway with little traffic takes the queue of the others
for its base latency and raises its window, the others then do the same, and all end at the maximum.

## Steps

All values are simulated, from one seed. The command is below. *Large* is the sixteen writers. *Small* is 1,400 writes of 1 kB a second for 20 s on links of 24 Mbit/s.
The primary's link can carry 3,125 and 750 kB/s of them. The rows add up, and give the kB/s of the writes that succeeded.

```sh
go test ./internal/testing/sim -run xxx -bench LogOverload -benchtime 1x
```

| Step | Small, voters alone | Small, six gateways | Large, six gateways |
|---|---|---|---|
| Before | 353; 2 jeopardies; a release took 14 s | A peer queue overflows | A peer queue overflows |
| The budget, credit from it, and a backoff for changes of the parent | 628; a release takes 0.7 s | 323; 9,298 outcomes unknown | 650; 26 outcomes unknown |
| The primary drops resent copies, a late log admits nothing, and a write that waits too long is refused | | 606 | 2,900 |
| No base latency from a backlogged log | 665; no outcome unknown | 621 | |
| A lagging subscriber sends 8 KiB | | 620 | 2,800 |

With 24 gateways, the last step raised *small* from 68 to 106 kB/s, and cut the slowest release from 16 s to 7 s.

What each step answered:

- **Changes of the parent.** On a full link every parent is late or silent in turn. Six gateways changed their parents 50 times a second, and each change resent up to
  2 MiB of commands and 4 MiB of entries. The budget alone did not prevent the overflow.
- **Copies.** With the backoff, resent commands still filled the primary's queue: 46 MB for 16 MB of distinct writes. Dropping the old copy instead of the new one
  would cost a write its position at each change.
- **The start of an overload.** The budget starts at 2 MiB, which a slow link needs seconds to carry. The first version shrank it only by the size of each late entry, and
  releases waited 3.7 s behind a slow applier. They now wait 0.6 s. A single late entry still cuts little, so that a stall of the primary does not throttle its own backlog.
  A log that admitted writes until it was twice as late as its target let the link drop heartbeats, and 3 of 30 seeds had an election. With the target itself, none had.
- **Refusals.** A queue in order of arrival sends each write just before its timeout. The log was busy, and from the tenth second on almost no caller got a result.
- **The base latency.** Backups outside the majority keep the link full after the log has drained. Samples from such moments raised the base latency from 20 to 76 ms, and the budget with it.
- **Relayed large writes.** A 1 MB entry makes a voter lag, and each change of that state resent the voter's writes through the other path. Large writes are now relayed only by a stale voter.
  With eight learners, that and the shorter wait before a refusal gave 750 kB/s. No run isolates them.
- **Uploads.** Renewals still waited behind large writes on the way to the primary. Those now use the transport's lane for the log, which is free in that direction.
  In five seeds of *large* through six gateways, the slowest release fell from 2.8-3.9 s to 2.2-2.6 s, and the rate from 2,500-2,850 to 2,400-2,700 kB/s.

Other bottlenecks, before and after:

| Load | kB/s | Median small write, ms | Slowest release, ms |
|---|---|---|---|
| 100 writers of 256 KiB on 1 Gbit/s, voters alone | 30,540; 29,753 | 129; 37 | 169; 69 |
| The same through six gateways | 20,972; 28,770 | 388; 49 | 861; 300 |
| Twice what the appliers can do, voters alone | 106; 190 | 5,844; 3,403 | 3,773; 631 |
| Syncs of 100 ms, voters alone | 12,700; 12,891 | 180; 181 | 348; 348 |

## Real processes

The machine had a load average of 50 to 100 on 32 cores. Each figure is one run, so only large differences mean anything.

| Load | Before | After |
|---|---|---|
| *Large* for 45 s through eight learners | 9 transactions; small writes stopped for 44 s; six of six locks lost | 27 transactions; 2.5 s; no lock lost; one election |
| *Large* on voters alone | | 135 transactions of a possible 140; 1.4 s; no lock lost |
| *Large* through eight gateways | | 92 transactions; 1.0 s; no lock lost. Before large writes had their own lane: 86; 5.5 s |
| `rookline` with `gateways=6 workers=600 load=5 fault=none` on 24 Mbit/s | With learners: three elections, nearly every session in jeopardy | No election, jeopardy or failed operation; p99 21 s |
| `rookline` with `files=50000 faults=6`, alternating: p99 | 85 and 54 ms | 78 and 44 ms |
| `large-writes` with `duration=8000`: the bystanders' p99; large writes a second | 815 ms; 136 | 311 ms; 147 |

The first four rows precede the last changes of the rule for a late log, except for the 92 transactions. A first version, on three cores beside other tests, had six elections in the first row.

## What did not work

| Attempt | Result |
|---|---|
| The simulator's links, which counted packets | At 24 Mbit/s heartbeats filled them. They can now count bytes |
| A parent is not late while its child is still receiving | No change. Most changes are for silence |
| A silence timeout of three times a parent's longest recent gap | *Large* through six gateways fell from 2,800 to 2,050 kB/s |
| Timeouts for parents that grow with the backoff | 1,700-2,700 kB/s against 1,800-2,350, in three seeds with eight gateways in one zone |
| No large write while most gateways report that they lag | 2,000-2,150 kB/s in the same runs |
| The applier spreads its writes over the duration of the previous flush, and does not stop at a full buffer | The bystanders' p99 in `large-writes` was 435 ms against 311, in one run each |
| The applied index of a majority returns the budget | Not built. Two stalled appliers of three would stop all writes. Credit still follows the majority |

## Credit on contended machines

At ten times the rates on machines that lost up to 1.6 cores to steal, the slowest 1% of the writes waited 1.2-1.4 s for credit, while the log needed 130 ms. By reading, three rules limited a cell that had capacity:

| Rule | Now |
|---|---|
| The credit halved for each 40 ms by which a majority of the voters lagged, although those had no clients and the gateways had moved to faster parents | While most clients use gateways, the first 500 ms are free |
| The gateways shared eight budgets, or about 300 ms of the log. A busy gateway needs 200 ms for its own apply, and the overhead of a command doubles its size | They share one second |
| A lagging gateway used 8 KiB, although it causes only a tenth of the log | Gateways report whether they are 300 ms late. The log slows only while most clients are on such gateways |

Returning the credit at the commit was not built, because a gateway would have to decode the entries twice. Nor does the gateways' apply return the budget: its reports take 100 ms for each level, and 2 MiB in that time are less than the load.

The simulator reproduced only a part of the wait. With `LogOverload/contended/tree`, three seeds had a p99 of 374-428 ms before, 333-350 ms after, and 304-345 ms without any flow control.

## A primary that is late at any load

In one run at ten times the rates, a voter that lost half of its cores was the primary for 3 s. Its latency of 60 ms exceeded the inherited target, so the budget shrank although no queue caused the delay.
The backlog reached 2.5 s. The base latency is measured only in a nearly empty log, so the budget had to collapse before it could recover.

A late log now still takes 90% of its recent peak rate. That drains a queue of its own, and otherwise keeps the throughput. A new primary inherits the rate.

| Simulated, three seeds, ms | Before | Without a time limit | **For 3 s of a backlog** |
|---|---|---|---|
| `slow-primary/tree`: p99 | 762-958 | 170-371 | 170-371 |
| The same: median | 477-621 | 91-120 | 91-120 |
| `files/voters`, an overload of 5 s: median small write | 36-52 | 63-67 | 47-58 |
| `small/voters`, an overload of 20 s, one seed: kB/s | 660 | 628 | 663 |

Without the time limit the budget never measured a base latency that had risen for good, and the rate decayed by a tenth every 2 s. A base that follows the least recent latency was not built: a standing queue would raise it.

## What remains

With eight gateways, about 1,100 transactions of *large* failed at once or timed out, and at least one writer completed none. [Another entry](choosing-a-parent.md#full-links) has the runs with 24.
Eight learners reach half of their limit in *small*, and their latency had not recovered after 2 s.

## Hedges of large writes

In `large-writes`, the primary sent 84 MB/s to each backup for about 40 MB/s of completed writes. A large write waits for its turn, so the Go client hedged it through a second
gateway, and the primary cannot recognize that copy. The client now only probes the gateway of a late large write. These are two alternating runs each, with `duration=8000`, five voters on one disk
and twelve cores of a busy machine:

| | Large writes a second: alone; beside the bystanders | The primary's MB/s | The bystanders' p99, ms |
|---|---|---|---|
| With hedges | 142 and 233; 162 and 189 | 319 and 438 | 806 and 563 |
| Without | 272 and 263; 261 and 272 | 346 and 344 | 238 and 231 |
| Without, unless a smaller call is late too (final; one run) | 240; 267 | | 259 |

The drill still misses its 50 ms. The generator's own lag was 61-64 ms at p99, and the slowest 1% of the locks spent 124 of 277 and 299 of 348 ms in the client.
The rest was the quorum and, in one run, 125 ms of apply. Cleaning still runs inside the flush, and a refused write is uploaded again.

A later run, with a generator lag of 113 ms, had 162 and 191 large writes a second and a p99 of 502 ms. The backups forwarded 43 MB/s for about as many completed bytes, so nothing is sent twice within the cell.
The slowest 1% of the large writes spent 10 of 13.6 s in retries: 1,000 writers wait 6 s for their turn, and a gateway refuses a write after 5 s. A reservation before the upload would save those copies, but needs a new frame in every client.

## The rules in full

Nothing can pass an entry in the log, so the primary keeps the log short. The cell has one [*budget*](../../internal/core/budget/budget.go) for the
writes that the primary has proposed and no voter has applied. The budget is the measured rate of the log times a target latency, which is twice
the latency without load plus 20 ms. It lies between 8 KiB and 2 MiB. Only an applied entry changes it, and a new primary inherits it, so an outage leaves it as it was.
While the oldest entry is later than the target, the budget is at its minimum.
A slow primary is late at any load, however. For the first 3 s of a backlog, and at latencies up to 250 ms, the log therefore still takes 90% of its peak rate of the last 2 s.

The other commands [wait at the primary](../../internal/core/primary/admission.go), in three queues:

| Queue | Enters the log |
|---|---|
| Renewals, releases and closes | At once |
| Small writes, including acquires | Within the budget |
| Writes from 16 KiB, and those of a client with over 128 in flight | Within a window, in order of arrival and in entries of their own. One write can exceed it |

That [window](../../internal/core/primary/large_writes.go) allows no queue, in which small writes would wait too. It is twice the log's rate times its least latency, at least 256 KiB, and at most the budget.
It closes while a voter has three windows to apply, for up to 100 ms.

For example, a primary with a link of 100 Mbit/s needs 330 ms to send a transaction of 1 MB to four backups. It proposes one such transaction at a time,
so a small write waits for only one, however many are queued.

The heartbeats grant each gateway [credit](../../internal/core/primary/credit.go) for its unanswered writes, which bounds those queues. The gateways with waiting
writes share equally what the log carries in one second, and each gets at most 1 MiB. The credit shrinks while a majority of the voters is slow to apply, so backups cannot fall behind
without bound. While most clients use gateway-only members, that begins only at a lag of 500 ms. Subscribers [report](../../internal/core/primary/load.go) their lag up the tree instead. While most clients are on
subscribers that are over 300 ms behind their parents, the credit shrinks and no large write enters the log. A write that has timed out keeps its credit while the primary may still hold it.
A write that gets no credit within 5 s, or less if the results are slow too, fails with `OVERLOADED`.

A gateway resends its unanswered writes after each change of its route. The primary drops the copies that it already has, so they use no budget.

While a gateway's small writes complete but are late, its credit reports a [*write backlog*](../../docs/reference/protocol.md#overload). A [client](../../internal/clientcore/write_backlog.go) whose own writes are late then hedges none, and probes only
a gateway that has been quiet for seconds. While its writes take over a second, it sends as few as two at a time, in one packet. Its reads pass the others.
An overload starts before any client has heard of it. A client therefore always holds its writes while earlier ones have had no reply for 400 ms, and hedges a write only to a gateway that has just answered.
