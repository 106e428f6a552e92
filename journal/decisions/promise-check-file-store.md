# Promise check after the file store

Since 1753e31 the file store, inline tasks on the node loop, the lease extension, HTTP/2, discovery, quotas and prepared
shard moves are new. This independent check of P1-P8 in [guarantees.md](../../docs/reference/guarantees.md) ran on c83e2f9.
Each run was made once, eight at a time on one 32-core machine.

## Drills

Every drill had five voters under TLS, 20,000 files, 100 `dispatch` workers with crashes, a group of 24 shard workers
with preloads, crashes and drains, and mirrors. Fenced counters, overwrites and reads of 20 KB ran over both protocols.

| Faults | Seeds | Result |
|---|---|---|
| Ten kills, each with a kept, empty, old, rolled-back or corrupt disk; within 600 ms a kill of that replica, the primary or the cell. 1 MiB of log retention | 91101, 91201, 91301 | Passed |
| The same with the default retention, and two gateways that are not among the clients' endpoints | 91102, 91202, 91302 | Passed |
| Ten of: pauses, partitions (also one-way), a zombie primary, two empty disks, a silent stop of the cell | 91103, 91203, 91303 | Passed |
| The same with three gateways, which fail too | 91104, 91204, 91304 | Passed |
| The cell pauses for 3 s, and is then killed, paused or partitioned for 35 s | 91105, 91205, 91305 | Passed |
| The same with a pause or kill of 15 s, and CPU limited to 150% of the normal use | 91106, 91206, 91306 | Passed |

They completed 976,167 operations across 130 failovers. None failed or stayed unfinished, and no healthy session was lost.

| Promise | Least evidence count of the checker in one run |
|---|---|
| P1. Acknowledged writes are durable | 9,997 |
| P2. A retry takes effect at most once | 31 |
| P3. Reads are linearizable | 20,939 |
| P4. Locks are exclusive, and stale sequencers are rejected | 3,448 |
| P5. A crashed client's locks are freed after its lease | 15 |
| P6. Sessions survive failovers and outages | 790 |
| P7. No wrong answer without a majority | 6, except that seed 91203 had none |
| P8. A replica with a bad disk catches up first | 22 in the disk drills |

`TestPromises` of `test/audit` passed with 60 s of faults and the seeds 91101, 91202 and 91303.

## Simulation

Of 9,000 seeds (3,000 each from 9110000, 9120000 and 9130000), **one failed**: 9110709, with "open read missed an event".
A lock wait stays open after the faults have ended. It replays with `-run TestSeeds -sim.trace -sim.first 9110709`.
Both replicas died during its handshakes without a reset, and the client waited for a dial timeout of 57 s.

## Changes to existing tests

| Test | Change |
|---|---|
| `test/mixedfleet`, `TestWorkersAreReplacedOneAtATime` | Deleted, with the planner's queueing behind workers that elect a coordinator. It replaced such workers during restarts of the primary |
| `TestWorkersQueueBehindExternalHolders` | Weaker for the same reason: its successor waits for the planner, and allows a released shard to have no owner |
| `TestRenewalsReleasesAndWritesDoNotWaitForQueuedReads` | Stricter for the write; the last read has the same total time |
| `TestStatusReachesEveryConnectionWhileOthersClose` | Pushes `Relaying` instead of `IsPrimary`. The test of the slower push of `IsPrimary` closes no connection |
| `TestRoundsArePacedOnlyUnderLoadFromManyClients` | Its successor counts the gateway's read batches, and no longer checks the primary |
| `TestHandshakeStormIsPacedAndItsExcessRefusedAtOnce` | Replaced by `TestHandshakeStormIsPaced`, since excess handshakes now wait |
| Tests of Pebble lookups, blob rewrites, the value cache and the HTTP read pacer | Deleted with their code. The file store has tests of power loss, I/O errors and damage |

Several tests became stricter: a takeover behind paused primaries has 14 s instead of 16 s, member commands are not
repeated, the scrub test flips a bit in every byte, and a damaged manifest may no longer open an older state.

## Not covered

- The review read the changed drills, failure, compatibility, simulation, client core, front end and most storage tests.
  It left out most of the CLI's, the HTTP API's, the drill's own, the planner's harness and parts of the simulator.
- In the file store, only the commit, the manifest and the table writer were read. Data files and the directory are synced before the
  manifest is replaced, files are removed afterwards, and recovery syncs the directory before it removes any. No fault was found.
- No run set a quota, upgraded a cell or had the full size. Real processes were killed, which keeps the page cache.
