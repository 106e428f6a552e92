# A pure gateway that grants credit

**Problem.** The gateway had a goroutine for each connection, and closures, atomics and mutexes for each request. The simulator
could not run it. Each overload had its own mechanism: seven quotas, four thresholds for a connection's queue and three for the shared
memory, a cache of large reads, response batches and pauses after rejections. One client that read a 256 KiB file from 100 goroutines got
about 100 reads a second, against 1,790 from 16.

**Design.** `core/gateway` is part of the node, and `server/frontend` has the sockets. [The last section](#the-rules-in-full)
describes the result. Options without figures were reasoned and not built. All figures are single runs on a machine with a load average of 50 to 75,
so they are memory and counts.

## Reads wait instead of failing

The old gateway executed a read and discarded a result that did not fit. A read with a read index stays linearizable, so it can
wait unexecuted. Admission then need not charge `read_cost_bytes`, and the two sides cannot disagree about a cost that has just changed.
The cache of large locks became a count of the lock's claims before the read.

| | Before | After |
|---|---|---|
| 12,000 reads of a 1 MiB lock from 4,000 HTTP connections: peak, answered | 351 MiB, 368 | 441 MiB, 1,585 |
| The same over frames: peak | 298 MiB | 435 MiB |
| `TestSlowReadersFloodsAndPartialFramesLeaveMemoryBounded`: peak | 603 MiB | 456 to 525 MiB in six runs |

The first two figures before are from [response-admission.md](response-admission.md). Mistakes:

- With only its share of the memory as a limit, each stalled connection queued megabytes, and that test peaked at 698 MiB. A connection now stops at 1 MiB.
- Holding large responses until the end of a round took 70 MB of pooled buffers, and one run reached 721 MiB. They are now written at once.
- A read that could return only a small result still reserved its client's recent size, so the reservations reached twice the limit.
- Fair admission is not fair latency. A healthy client's write waited 5 s behind 37,000 admitted writes of 20 flooders. Those now queue with the large requests.

Credit cannot take memory back, so closing stalled connections remains. The HTTP pacers remain too: they act before admission, and the
[runs](http-overload.md) that needed them were not repeated without them.

## Where a point read executes

| Option | Result |
|---|---|
| Workers | Two more hand-offs for each read |
| On the socket loop if it hits a cache | Needs a non-blocking path through the store, and a million files miss often |
| On the socket loop, with a timer that continues the loop elsewhere | Arming a timer in each round can wake a thread |
| **The same, but the node's loop looks for a read that has blocked for 5 ms** | One atomic load in each round. On an idle replica the check can be a heartbeat late |

A socket loop paces its rounds only with 64 active connections. A threshold on the rate would also delay one fast sequential client.

## Seeing a full link

The round trip between replicas includes both loops, so a busy or paused process raises it, and a link that drops packets from a short
queue does not. TCP acknowledgements from clients show both loss and queueing, and nothing else. We ran 1,200 connections with 4,000 pings a second
on a loopback device behind `tc tbf` with 7,000 packets a second for both directions. The interval was 0 without the limit, first rose
0.3 s after it began, reached 800 ms at 0.8 s, and then stayed between 312 and 800 ms with 2,477 replies a second. It was 0 again 0.9 s after the limit ended.

**Limits.** The probe needs Linux's `TCP_INFO`. A fleet whose kernels delay acknowledgements by over 80 ms would be paced without need.
Released clients ignore the interval, and no longer get the replies to a batch in one packet unless the interval is in force.

## Watches

A watch has no queue of events any more. An event makes the idle watches of its selectors due, and 1,024 due calls advance in each round, by
reading the history after their cursors. That history holds pointers instead of [encoded segments](watch-delivery.md), because live watches
now read it too. Its 16 MiB hold about 80,000 events, and progress notifications keep cursors within 50,000.

## The first overload

At five times the reference rates, on machines that completed a third of that, watches fell 60 s behind and a grant arrived 9 s late.
Rounds were slow for another reason, and three faults of this design depended on their number. `overload_test.go` reproduces each.

| Fault | Fix |
|---|---|
| Reservations of waiting reads could fill the memory. The reads that start lock waits and watches then ran one a round, and a watch waited for its client's reads | Those reads never wait, a stream counts only real bytes, and lock waits have their own queue |
| Watches with scattered cursors took turns to read 512 stored events, and evicted each other's: 21,370 reads for 160 watches and 204,800 events | One ascending pass of 8,192 events a read: at most 30 |
| Windows followed only the budget for memory, so the backlog could grow to 65,000 requests | Above 8,000, active clients get equal windows with that sum |

A target that follows the rate of completions was rejected: that rate is 0 during a failover, and on a long round trip it falls with the windows.

## Measured on a quiet machine

Each cell is the range of three alternating runs on 8 cores: `go test ./test/overload -run XXX -bench OneClient`.

| Goroutines of one client | Reads of 256 KiB a second, `b0cbaf6` | `d556e1e` | Mean small write (ms), `b0cbaf6` | `d556e1e` |
|---|---|---|---|---|
| 16 | 3,180-3,310 | 2,070-2,990 | 4.7-5.1 | 5.3-7.9 |
| 32 | 3,240-3,810 | 2,100-3,190 | 8.0-9.6 | 4.7-7.7 |
| 100 | 69-77 | 2,050-2,930 | 755-1,003 | 5.4-8.0 |

The collapse is gone, but 16 goroutines lost about a fifth. Another benchmark ran on other cores beside `d556e1e`; a second series without
it, at `ff19435`, gave 2,130-2,760 against 2,880-3,390. The cause was not found. Three runs at `043523b` alone gave 2,930-3,500, 2,850-3,580 and
3,060-3,710 reads a second for 16, 32 and 100 goroutines, with mean small writes of 4.3-5.2, 4.4-7.1 and 4.2-6.8 ms.

In `TestSlowReadersFloodsAndPartialFramesLeaveMemoryBounded` neither commit had an election in six runs. The longest healthy write took
93-136 ms on 8 cores (formerly 291-356) and 0.9-1.1 s on 2 (formerly 0.8-1.0). A socket loop decodes up to 32 KiB from each of 40 flooding
connections before it returns to the healthy one, so by reading the wait is CPU time. At a load average above 150 on 8 cores it reached 17 s.

## The rules in full

A gateway grants each connection [*credit*](../../internal/core/gateway/credit.go): a window for its unanswered requests, which shrinks as the
gateway's budget fills. Once more requests wait than it has recently completed in a second, and at least 8,000, the active clients get equal windows with that sum, so the rest of the backlog
stays in the clients. Renewals and releases have windows of their own, and pass that backlog. Small writes pass those of clients
that have over 128 in flight. A client that ignores its credit gets `OVERLOADED` for the excess. The [protocol](../../docs/reference/protocol.md#overload) has the limits.

Admitted requests share the log, the applier and the socket loops in order of arrival. Where several principals use a cell, each
therefore has a [share](../../internal/core/gateway/principal_share.go) of started requests, and its other requests wait in the gateway.

The size of a read's response is known only afterwards. A read that has its read index is correct at any later time, so it
[waits](../../internal/core/gateway/read.go) until there is memory for its response.
A watch has only a cursor, and advances as its client reads.

Thousands of clients with one request each can still fill a link with packets. The gateway [detects that](../../internal/core/gateway/link.go)
from a sample of TCP acknowledgements, which neither a failover nor a busy process delays. The link counts as full if most of them take longer
than 80 ms and two round trips, for at least 200 ms. Bad links of some clients and short stalls therefore slow nobody else.

A gateway with a full link publishes a *send interval*. The interval grows by up to 1 s in each second for which the link is full, up to 2.4 s, and
otherwise falls by 125 ms a second. It is only a bound. A client waits between two packets for 32 times the lateness of its last reply, or until
it has 16 requests to send, and gets one packet when all its requests are answered. The queue that consensus shares thus stays short, and a prompt reply ends the wait.

Notifications cost an active client no packet. A changed status and the
[progress of a watch](../../internal/core/gateway/progress.go) share the packet of the client's next reply.
