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

- **A flat `internal/`.** The import graph has no cycle, and `docs/architecture.md` links the packages in request order.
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
