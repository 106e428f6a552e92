# Design review

The packages were written in parallel, and the server was tuned afterwards. The review looked for what that leaves behind:
logic that exists twice, dead code, upward imports and comments that describe an earlier design. It changed no behaviour,
apart from the wording of a few messages.

## Method

One write, one read and one failover were followed from `client` through `clientpool`, `gateway`, `router`, `replica`,
`consensus` and `server` to the apply path of `state`. The five packages from `gateway` to `server` were read in full, except
the server's metrics. The rest, including the drill, `bench`, `raftlog` and the Python client, was only searched:

- a textual clone detector, and lists of functions and constants that have the same name in several packages;
- `deadcode ./cmd/...` and `deadcode -test ./...`, and exported names that only tests use;
- identifiers, flags and file names that occur in a comment but not in the code;
- the first word of every unexported function name, and the rare words of the source.

The clone detector found nothing worth merging: its hits were generated code, import blocks and tables. Independent authors
write the same logic in different words, and the lists of equal names found most of it. `deadcode` missed both dead
methods; counting the uses of each exported name found them.

## Changed

| Finding | Now |
|---|---|
| Three `Message` interfaces and two encoders | `wire.Message`, `wire.AppendMessage` |
| `localcell` framed messages itself, and several callers repeated read and decode | `transport.Conn`, `Conn.ReadMessage` |
| Ten cancellable sleeps, two jitter formulas, five non-blocking sends | `clock.Sleep`, `clock.AddJitter`, `wakeup.Notify` |
| Role names as two sets of constants and as literals; three parsers of error code names | `wire.Role*`, `wire.ParseCode` |
| Copies of the session nonce length and the transaction limit | The constants of `wire` |
| Four copies of the test client's setup, and two `-full-size` flags | `celltest.NewClient`, `harness.SelectSize` |
| `Mesh.ResetPeer` and `Report.GetMetric`, which only tests called | Removed; the tests check the same things |
| `server.go` also held the HTTP servers and the planned stop | `http.go`, `retire.go` |
| Everyday words and metaphors in names: wants, stuck, note, sighting, cite, room, leftovers | expects, stalled, record, observation, sources, capacity, obsolete |

No import pointed upward, and the Go client linked no server package, Raft or Pebble. `client/dependencies_test.go` now
fails if the client gains such an import.

These descriptions had become false:

| It said | The code does |
|---|---|
| A gateway reports "not serving" after one silence timeout | After a fixed 250 ms |
| An entry holds what arrived during the primary's previous write, with no timer | What arrived until the previous commit, or `pipelineDelay` |
| Every status that tells clients to leave is pushed fast | Only "not serving" is; "draining" is paced |
| Only heartbeats end a silence | Appends do too |
| `isHealthy` means that a replica could vote | It also holds for learners, whose promotion depends on that |
| The primary's queue limit exceeds what the gateways can send | That holds for up to 15 gateways; beyond the limit it drops, and they resend |
| The client reads the "lease clock" | It reads `clock.Now`; the lease clock is the replicated one |

## Considered and kept

- **A flat `internal/`.** The import graph has no cycle, and `docs/design/architecture.md` links the packages in request order.
  Grouping would change most import paths and remove no dependency.
- **Three test cells.** `celltest` runs processes that can be killed, `servertest` runs in one process for the race detector
  and disk faults, and `clienttest` runs on virtual time without consensus. `servertest` already uses the drill's proxy.
- **`sim` mirrors the goroutines of `server`.** Sharing them would put a scheduler interface on the hot path. The cost is that
  a change to the driver must be made twice, and the simulation does not cover the server's own copy.
- **Three error types that wrap `wire.Error`**, in `cli`, `clientpool` and `gateway`. Each type is a classification that
  `errors.As` tests; one shared type would let one layer's error match another's.
- **Two lists of codes that can precede deduplication**, in `router.isInDoubt` and `clientcore.Copies`. They differ because
  a router knows whether it may have missed a result, and a client does not. A new rejection before deduplication needs both.
- **`leadership` and `follower` in `consensus`.** They shadow the Raft library's role and `Progress`, learners included.
- **Two meanings of "backup"** (a replica, a file) **and of "admission"** (of a request, of a replica's start). Both are in the
  protocols and the manual.
- **`test/audit`, the drill's checker and `state`** share no code, so that one mistake cannot pass all three.

## Second review: the rebuilt request path

The rebuild was to end with fewer lines than `6bbbd85` and at most half of its 228 tuning constants. **It misses both goals.** It has
38% more lines and about as many constants. The packages in the table, except `consensus`, were read in full by someone who wrote
none of them. Of a shard move, only the planner's loop in `server` was read.

### Counts

Lines are those of the non-test files, with comments and blank lines. A constant is a name in a `const` declaration, found with
`go/ast`, whose explicit value is not a string or a boolean and does not derive from `iota`. That includes formats, limits on input and
derived values. It omits unnamed factors such as the 2 in `2*keepaliveInterval`, which the new pool and gateway use freely.

The method behind 228 constants and 120 durations was not recorded. This one gives 229 and 123 with `consensus` and without
`watch`, and 241 and 124 with both. Each cell has lines, and constants with the durations among them.

| Packages | `6bbbd85` | `fd0d779`, before the rebuild | After this review |
|---|---|---|---|
| `server`, `mailbox` | 1,719; 33 (23) | 2,255; 45 (28) | 2,036; 29 (19) |
| `frontend` | | | 1,767; 38 (14) |
| `gateway` | 2,131; 41 (13) | 2,957; 60 (21) | 1,878; 33 (6) |
| `watch` | 649; 12 (1) | 703; 13 (1) | 191; 5 (0) |
| `node` | | | 545; 6 (5) |
| `router` | 559; 10 (5) | 562; 10 (5) | 771; 11 (7) |
| `replica` | 965; 15 (7) | 1,803; 22 (10) | 1,907; 20 (8) |
| `transport` | 1,450; 33 (11) | 1,554; 35 (12) | 1,183; 23 (8) |
| `poller`, `framing`, `nonblocking` | | | 1,000; 6 (1) |
| `clientpool`, now `driver` | 2,226; 60 (41) | 2,226; 60 (41) | 622; 3 (3) |
| `clientcore` | 363; 2 (1) | 363; 2 (1) | 2,035; 31 (19) |
| **Total** | **10,062; 206 (102)** | **12,423; 247 (119)** | **13,935; 205 (90)** |
| `consensus`, `raftadapter` | 2,917; 35 (22) | 3,440; 40 (22) | 3,810; 42 (22) |

Safety fixes and features had added 2,361 lines before the rebuild began. The rebuild added about 1,500, of which the poller is 849:
the Go runtime did that work before. Only the client halved its constants, from 62 to 34.

### Changed

The review removed 177 lines and 12 constants. Of these, 117 lines and one constant only moved, to `frameconn`.

| Finding | Now |
|---|---|
| Five copies of the frame's length, and two other prefixes on peer connections | `framing` |
| `transport.Conn` served only tools and tests | `frameconn`, which no replica or client uses |
| Two mailboxes | `mailbox`. The log writer and the applier no longer copy their batches |
| The gateway and the node each queued calls to keep them out of the running router | The node does |
| An HTTP server needed four hooks, and the tests combined them differently | `Service.NewHTTPServer` |
| A socket's prefix and the mesh's smoothed round trip, which only tests used | Removed, with the prefix's test and one assertion on that estimate |
| A rounded lease clock in the view, a tick for a node without a replica, a second 100 ms timer in the gateway | Removed |
| Pairs of timeouts, poll intervals and bounds with one purpose | One of each |
| Each eviction for memory scanned all connections of a loop | One sort for a round |
| **A fault:** only a loop with 64 connections active in 100 ms probed the link. At a send interval of 1.6 s, 750 connections give about 47, so the interval would be halved on a full link | A loop also probes while an interval is in force |

The simulator has its own copy of the probe, without that condition, and so could not find the fault. A test shows the missing probe;
the effect on a real link was calculated, not measured. Reading the poller for its assumptions about epoll and `crypto/tls` found no
fault. `deadcode` found nothing in these packages, and neither did the largest matches of the clone detector.

### Why the rest stays

Halving the constants means deleting mechanisms. The ones below were judged by their recorded scenarios; none was run again without.

| Mechanism | Reason |
|---|---|
| The pool's rules for dials, moves, hedges and retries | Nearly all have a [scenario](client-pool.md) that is worse without them. Credit replaced pacing, not the choice of a gateway |
| HTTP pacers, overflow slots, handshake limits | They act [before admission](http-overload.md), where there is no credit |
| Two send windows, for peers and snapshots | A snapshot [yields to other traffic](large-state-catch-up.md) and needs over 1 MiB on a long link. Replication [must not yield](peer-connections.md) |
| Two checksum exchanges | One needs any second replica before each answer. The other needs a majority before a replica discards its data. Merging them changes a safety protocol |
| Two socket drivers, and a third in the client | Virtual time cannot use epoll, and the client runs on other platforms |
| The delay of a repeated outage notice | It was measured [only with other changes](client-pacing.md), and may be unnecessary now |
| `replica.ReplayLog`, which no running replica calls | Moving it would export the decoding of an identity and the first entry |

The best remaining candidate is the two detectors of load: `node` paces by recent requests and 128 connections, and a socket loop by 64
active connections, at its own interval, which `--round-interval` does not set. One decision could serve both. That needs measurements
on several machines.
