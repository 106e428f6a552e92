# An HTTP fleet that overloads the cell

## Problem

The reference load over HTTP [collapsed in one of two runs](http-client-protocol.md#the-reference-load). The unchanged code did not collapse
again in two short runs on new machines, so the causes below come from profiles, machine counters, the code and runs 3 to 6.

- **No headroom.** Without a fault, three of five replica machines were 70 to 90% busy, about half of it in the kernel and the network tunnel.
  The profile is flat: 20% handlers, 17% writing frames, 15% the connection loop, 10% reading frames; garbage collection is about 10% in all.
- **Kills concentrate the fleet.** Two replicas alternate as the primary, and no client returned to one that had restarted. Three carried everything.
- **Clients amplified a queue.** Once it exceeded the 1 s timeout, every call was sent again, over a new TLS connection.
  Each of 96,000 calls and 26,000 waits also had its own backoff.
- **Nothing bounded the work of `net/http`,** which starts goroutines before admission. The HTTP port also lacked the primary's lower handshake rate.

## Changes

| Where | Change |
|---|---|
| Replica | HTTP sockets pass their input on in batches, only while at most 64 goroutines a core are runnable. At least 1,000 reads per core and second pass |
| Replica | Refusals beyond 500 a second are delayed by 500 ms. The primary starts a quarter as many handshakes |
| Replica, driver | The header and the start of the body of an HTTP/2 message share a packet. Responses use no dynamic header table |
| Driver, Python | One backoff for all calls, and a return to a stopped replica. The driver now has Python's 2 s timeout and order of replicas |
| Driver | 2 calls in flight instead of 16 after a slow call. With 16, one pass over 1,500 connections takes longer than a renewal's timeout |

The delay of refusals was [later removed](socket-mechanisms.md).

A fixed limit on the request rate was rejected, because machines of one size differed by a factor of two. Renewals cannot be given priority in the
replica: they share a connection with other calls, and most of a request's cost is paid before or after its handler.

## Runs

`rookline --set protocol=http` at full size, on five 4-core replicas and four 8-core generators, all on the same machines. These are all the runs.

| Run | Code | Load, faults | p50, p99 (ms) | Cores | Peak MB | Elections without a fault | Result |
|---|---|---|---|---|---|---|---|
| 1 | Unchanged | 1, none for 12 s | 25, 689 | 8.1 | 849 | 1 | Failed: that election, during the preload |
| 2 | Unchanged | 1, 6 kills | 59, 1,505 | 7.7 | 1,224 | 2 | Passed |
| 3 | First draft | 1, 20 kills | 1,107, 13,984 | 8.9 | 1,543 | 5 | Failed: 108 sessions lost, 27,353 in jeopardy, 12 late takeovers |
| 4 | Final, with 16 calls in flight | 1, 20 kills | 84, 1,421 | 7.9 | 1,115 | 0 | Passed |
| 5 | The same | 2, 6 kills | 7,045, 24,150 | 9.8 | 2,170 | 5 | Failed: 2,399 sessions in jeopardy; the script timed out |
| 6 | Final | 2, 6 kills | 3,666, 12,124 | 9.3 | 1,147 | 2 | Passed, completing 30,000 of 41,000 operations a second during the kills |
| 7 | Final | 1, 20 kills | 61, 1,605 | 7.6 | 1,108 | 4 | Passed |
| 8 | Final | 1, 20 kills | 47, 1,486 | 7.6 | 1,127 | 2 | Passed |
| 9 | Final | 1, 20 kills | 46, 2,820 | 7.7 | 1,038 | 1 | Passed |
| 10 | Final | 1, 8 silent stops | 137, 2,828 | 7.8 | 989 | 3 | Passed |
| 11 | Final replica, unchanged driver | 1, 20 kills | 32, 1,511 | 7.2 | 1,283 | 0 | Passed |
| 12 | Final, at 3e23ae2 | 1, 20 kills | 112, 2,437 | 7.9 | 1,045 | 3 | Passed |

The elections include those during the preload. Run 11 shows that the old driver can pass on these machines too, and with less latency: its shorter
timeout leaves a slow replica sooner. The slowest operation took 5 s there, and 5 to 15 s in runs 7 to 9 and 12. The new rules were kept for
runs 3, 5 and 6. A fleet that ignores them can still put its sessions in jeopardy, and those of other HTTP clients, as in run 5.

Only runs 5 and 6 isolate a single change. The cost of a request hardly fell: writing frames went from 17% of the profile to 12% (runs 1 and 3).

## Mistakes

The first draft kept the 1 s timeout, did not return to restarted replicas, and closed idle connections after 4 s to save their pings. It made
2,400 connections a second, against about 500 in run 4. It also passed reads through one semaphore, where each handoff can wait for a run queue.
The cell kept a primary, but renewals timed out in the queue: protecting consensus alone does not protect sessions.
