# Which mechanisms of the sockets can go

**Problem.** The request path [missed its goal](design-review.md#second-review-the-rebuilt-request-path) of fewer lines than `6bbbd85` and
half its constants. That review ran nothing again. This one tried `server`, `frontend`, `transport`, `poller`, `framing` and
`nonblocking` without several of their mechanisms. All figures are counts, virtual time or models; none is from a real link.

**Result.** Those packages went from 5,945 lines and 96 constants to 5,820 and 90. The goal is still missed.

## Removed

| Mechanism | Why it could go |
|---|---|
| The delay of HTTP refusals beyond 500 a second | It was [never measured by itself](http-overload.md). Our clients share one backoff, and the read pacer bounds the work of others. The HTTP drill was not repeated |
| The reset of an idle peer connection's capacity | Links that slow to 1 MiB/s a second after a fast burst caused no suspicion in ten runs, with or without it. A busy connection never had it |
| A snapshot's separate answer to its header, write deadlines, write mutex, read buffer and own header limit | The first acknowledgement accepts the header. Silence closes the connection. The mutex served a socket wrapper that is gone |
| A second setup timeout, warning interval and poll interval | Equal values with one purpose |
| Two driver methods for TCP acknowledgements; a blocking channel for failed dials | One method of the socket; a mailbox |
| Stubs of the poller and the transport for other systems | No build includes them |

## Tried and kept

| Mechanism | Without it |
|---|---|
| `CoalescingSocket` | 1,000 HTTP/2 responses take 2,002-2,003 TCP segments instead of 1,002. A first trial showed no difference, because its handler set no header |
| A partial append as a sign of life | `TestLargeWritesThatFillEveryLinkCauseNoSuspicion` fails in 2 of 5 runs |
| Overlapping dials | `TestEitherSideReplacesASilentConnectionAfterAPartition` fails |
| Retransmission after 50 ms between replicas | The simulator's tenfold load fails 2 of 8 seeds instead of 1, which is weak evidence. Its paused primaries have the same elections in 30 seeds |

**The socket loops' own detector of load.** The node's detector also counts idle connections, so with it a few active clients wait for two
paced loops. These are three runs on virtual time, with three replicas and rounds of 2 ms.

| Sequential readers; mean pause | Idle clients | Mean read with the loops' detector (ms) | With the node's |
|---|---|---|---|
| 1; 0.2 ms | 200 | 3.8-3.9 | 3.9 |
| 16; 0.2 ms | 200 | 4.0-4.1 | 5.2-5.4 |
| 16; 20 ms | 200 | 3.4-3.5 | 5.0-5.3 |
| 200; 50 ms | 0 | 5.7-5.8 | 5.7-5.9 |

**The snapshot's own window.** The model is a link of a fixed rate and a sender of at most 256 MiB/s. Each cell has the use of the link
and its longest queue. The acknowledgements of a receiver that has stalled arrive together, which the peers' window takes for capacity.
Its limit of 1 MiB hides that, but is too low for a snapshot on a long link. On a slow link the peers' window is the better one.

| Link | Snapshot's window | Peers' window | Peers' window up to 64 MiB |
|---|---|---|---|
| 4 MB/s, 1 ms | 100%, 130 ms | 100%, 40 ms | 100%, 40 ms |
| 50 MB/s, 1 ms | 100%, 16 ms | 100%, 11 ms | 100%, 11 ms |
| 50 MB/s, 30 ms | 92%, 26 ms | 68%, 17 ms | 100%, 33 ms |
| The same; the receiver stalls for 50 ms of every 200 | 83%, 26 ms | 53%, 18 ms | 84%, **141 ms** |
| 250 MB/s, 30 ms | 95%, 20 ms | **14%**, 1 ms | 99%, 10 ms |

## Kept after reading

| Mechanism | What needs it |
|---|---|
| Two kinds of overflow | The HTTP port must read a request to recognize a probe, so it waits for a slot. If the client port did, refused connections would take the handshakes of admitted ones |
| Two limits on handshakes | The peers' bounds descriptors and delays nobody. The clients' bounds CPU time |
| The bound on TLS key updates | `TestUnreadKeyUpdatesEndTheConnection`. A peer connection has no other bound on those replies |
| The replacement of a blocked socket loop | `TestReadThatBlocksOnTheDiskDelaysNoOtherRequest` |
| The goroutine driver; `nonblocking` | Virtual time; a client that [writes without a hand-off](client-pool.md) |
| A snapshot's idle timeout, keepalive and stall timeout | A dead peer, a slow fsync and a hung disk. The first two have tests |
| Polling in `offerSnapshot` | A cancelled `node.Wait` could accept a snapshot that its caller has discarded |

**Four have no test that needs them and no measurement of their own:** the HTTP read pacer, and a snapshot's checkpoint timeout, retry delay
and cancellation once the log catches up. The pacer is the only bound on the goroutines of `net/http`, and judging it takes the HTTP drill on
real machines. The others are a few lines each against a transfer that repeats or is useless.

## What the count consists of

This is the whole request path at `b9c3e37`. A file counts as a feature if `6bbbd85` had nothing for its main job. Additions within other
files, such as credit, session secrets and the verification of records, count as the rest, so the features are a lower bound.

| Feature | Files, with their lines | Lines | Constants |
|---|---|---|---|
| Confirmed answers | `replica/confirmation` 218, `replica/dispute` 82, `gateway/confirmation` 84 | 384 | 3 |
| HTTP probes and overload | `frontend/http_overflow` 93, `frontend/http_pacing` 93, `transport/coalescing_socket` 68 | 254 | 8 |
| Full disks | `server/disk_space` 146, `replica/disk_pressure` 88 | 234 | 4 |
| Conditions, audit log | `server/conditions` 76, `frontend/conditions` 65, `frontend/observation` 61 | 202 | 4 |
| Old disks | `replica/recorded_log` 109, `replica/disk_trust` 56 | 165 | 0 |
| Shard groups, mirrors, upgrade | `server/planner` 45, `server/group_metrics` 21, `gateway/mirror` 81, `replica/upgrade` 17 | 164 | 2 |
| Reads without a clock | `router/confirmers` 117, `replica/read_index` 36 | 153 | 0 |
| Bounded work and lag | `replica/due_work` 75, `replica/log_read` 20, `replica/credit` 51 | 146 | 3 |
| Damaged records | `replica/damage` 112 | 112 | 0 |
| Paced replication | `transport/window` 78 | 78 | 6 |
| Local users | `server/local_users` 34 | 34 | 0 |
| **Features** | | **1,926** | **30** |
| **The rest** | Includes the poller, with 813 lines and 5 constants | **11,978** | **166** |
| `6bbbd85` | | 10,062 | 206 |

Even without those features, the path has 19% more lines than `6bbbd85`, and 19% fewer constants instead of 50%.
