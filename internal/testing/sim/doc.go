// Package sim runs the production cores of a cell and its clients in one goroutine, on simulated time, disks and links.
// process and engine drive the same node.Node as internal/server. logChecker and model observe every step, and end the
// run with a Violation.
//
// # Seeds
//
// A seed selects the cell size (1, 2, 3 or 5), the timing, a subset of the faults of docs/reference/guarantees.md,
// planned stops, membership changes and every delay. Messages between members can be lost, duplicated and reordered. A
// client's connections are ordered, and can stall or break. A run replays exactly on the same commit, except for which
// unsynced blocks of files a crash keeps.
//
// The seeds of TestConversionSeeds upgrade a cell with gateway-only learners during the faults. Those of TestTreeSeeds
// add up to nine subscribers in up to three zones, with the same faults and with faults of their parents. Most seeds
// lower the work per log entry, so that removing a session takes several entries, and half lower the sizes of the watch
// and file histories. A twentieth run the production log and file store on a file system in memory, where a crash keeps
// a random half of the unsynced blocks, and compare what they recover with a model.
//
// The flag -sim.first sets the first seed, -sim.count the number of seeds, and -sim.workers the number of parallel
// seeds. -sim.trace prints every message and transition, of a script too. With -v, TestSeeds prints how often each rare
// state was reached. With the build tag "defects", random seeds or a script must catch each deliberate bug of package
// defect.
//
// A run ends early, and is counted in the report, if it leaves the fault model: one of two undetectably old disks votes
// while a majority has lost data or is absent, or the only running copy of a diverged state is installed elsewhere. A
// process crash keeps the continuity record, and a power loss drops it.
//
// # Checks of the promises
//
//   - P1: an entry is synced on a majority when it commits and never changes, every later primary holds it, and a term
//     has one primary.
//   - P2: no request takes effect twice, a success equals the first result, and a request that was reported as rejected
//     or not executed never takes effect.
//   - P3: a read reflects every entry that had committed when it began, and its content is that of its revision.
//   - P4: each grant and fenced write is checked, and a lock that a client considers valid is the current grant.
//   - P5 and P6: both bounds of a lease hold at every entry, and sessions expire while the primary restarts three times
//     per lease.
//   - P7: all other checks hold without a majority. After the faults end, every member becomes ready and serves. An
//     operator confirms disks only if a voter has lost its data or the membership is changing.
//   - P8: the checks of P1 and P3 hold under each kind of data loss, the state checksums are equal at every index, and
//     no answer comes from a diverged state.
//
// # Workloads
//
// A model of docs/reference/data-model.md, which shares no code with package state, predicts the result and the events
// of each committed request. A read must equal the model's answer in a state between its invocation and its reply. The
// model requires the following of each workload:
//
//   - Transactions with each kind of condition and request ID: one execution, and the same result for every copy.
//   - Exclusive and shared locks, with waits and lock-delays: grants in queue order, to compatible and live sessions,
//     neither early nor late.
//   - Cancellations, also before their acquire: that only that acquire's claim is removed, or never created.
//   - Ephemeral files; sessions that close, expire or are revoked: the exact deadline, removal of files before locks,
//     and the answer to a close last.
//   - Principals, changing access rules, and requests for the sessions of others: a denial exactly where a permission
//     or the session's secret is missing.
//   - In every fifth seed, a shard group whose workers join, prepare, leave and fail while it is resized, cordoned,
//     pinned and partly disabled: no revocation during a preparation that is still awaited, no grant while a worker
//     still serves the shard, and after the faults an owner for every enabled shard within 8 s of lease clock, plus any
//     backoff of that shard.
//   - Lock waits that stay open across faults: the grant, or the end of the claim, once the faults have ended.
//   - Cancelled calls, crashed clients, and gateways with small limits: at most one answer, and no credit or open read
//     left at any gateway.
//   - Reads and listings at past revisions, on any replica and on a restored copy: the files of that revision, or
//     history_compacted beyond the retained size. No version that the principal could not read while it was current.
//   - Watches that move between replicas: every event once, in whole revisions, or history_compacted beyond the
//     retained size.
//
// # Flow control
//
// TestFlowControl runs fixed scenarios on links with a packet limit and a bounded queue, with TCP's acknowledgements
// and retransmissions. In the first four, 150-300 clients stand for 6,000. Each scenario requires the following:
//
//   - Two primaries paused for 10 s, at 9,000 packets a second: no failed operation, no jeopardy, a takeover within 14
//     s, and a p99 within 100 ms 4 s after the limit is raised.
//   - All links stall for 150 ms, at 13,000: a p99 within 1 s, and within 100 ms 3 s later.
//   - The voter without clients lacks an entry at an election: it gets the entry and wins. If the entry is lost, a
//     fifth of the clients use that voter after 3 s.
//   - Ten times the reference rates, at 14,000: 90% completed, a takeover within 14 s, and a p99 within 100 ms 5 s
//     after the end.
//   - Six kills of the primary, at 13,000: no failed operation, no jeopardy, and a takeover within 14 s.
//   - Transactions of 1 MB, or twice as many small writes as the primary's link carries: no jeopardy, no election, 70%
//     of the link's rate in successful writes, and normal latency 2 s after the backlog.
//   - A backlog of releases and writes that outlasts a lease: no OVERLOADED, no jeopardy, and a takeover within 14 s.
//   - A client that writes five times what its uplink carries: no jeopardy.
//   - 100 concurrent reads of 256 KiB: 80% of the link's rate, and small writes within 400 ms.
//   - A pause of the whole cell during one read: no delay of later reads.
package sim
