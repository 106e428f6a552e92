# Corrections of failed fault tests

A fault test that fails may be changed only if the test was wrong, and only into one that is as strict. These verdicts
come from a review that was independent of the changes.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| Audit: `pickDisks` | Yes | The function is; its companion in `corruptDisk` was not, and is replaced |
| Audit: `hasExpired` | Yes | Yes |
| Drill: P6 on an existing cell | Yes | Yes on the drill's own cells; weaker on an existing one, of necessity |
| Drill: `getLeaseStartLocked` | Yes | Yes |
| Soak drill: warm-up | Probably; no control run was reviewed | For the Go heap; not for other memory or the disk at the old percentages |

## `pickDisks`

[Finding 1](promise-check.md#findings) was three lost disks of five, which is outside the fault model. The function still
picks one or two disks and always the first, which is usually the primary. `formStaleMajority` damages one disk and needs
no such rule. `TestDamagedDisksStayAMinority` is new.

`corruptDisk` also began to skip every replica but the one already corrupted. Two corrupt disks, which the cell must
survive, no longer occurred, and some of these faults corrupted nothing. `corruptMinority` now replaces the earlier disk
first and corrupts one or two. A run of 150 s with seed 2 (44 faults, three of this kind) passed.

## `hasExpired`

The data model makes a sequencer stale at the deadline, before the removal in the same entry. The exception accepts only
rejections, so fencing is checked as before. It requires that the grant ended by expiry, that the holder's deadline had
passed at the reply, and that the removal precedes every later write. It had no test.
`TestCheckerAcceptsAStaleSequencerBeforeItsReleaseOnlyAtExpiry` violates each condition, for a write and for a check.

## P6 on an existing cell (6517032)

The old rule assumed that a cell whose faults the runner cannot see has none. For the drill's own cells the rule is
unchanged. For an existing cell, it counts only the longest interval in which a healthy worker waited and no mutation was
answered, against the same thresholds. A stall that a bug causes is excused there, since the history cannot distinguish it
from an outage; an expiry within the grace period is still reported. With an incomplete history every interval counts,
but that run is inconclusive. The seven test cases of the commit cover both directions.

## `getLeaseStartLocked`

The cell acknowledges a renewal with a lower number without moving the deadline. The recorder now dates it at the first
send of any higher number. The client counts from the creation of the renewal, which is earlier still, so an expiry before
the client's deadline is still reported. Renewals in order and unnumbered ones keep their times, as the new
`TestOnlyAnOvertakenRenewalGetsAnEarlierSendTime` checks. The wording of P5 omitted this case and now has it. A client
with more than `wire.MaxRenewedSessions` sessions sends several requests with one number, of which at most the first is
corrected. That can cause a false report, but hide none.

## The soak drill's warm-up (fbc8592)

Without the timer the compared samples are the same as before, up to rounding. The limit on the live heap, about 15 MB, is
stricter than any earlier one. But the limits are relative, and the warm-up doubles their bases:

| Resource | Base before | Allowed growth | Base after | Allowed growth | Equal limit |
|---|---|---|---|---|---|
| Resident memory, 25% | 124 MB | 31 MB | 241 MB | 60 MB | 13% |
| Disk, 50% | 107 MB | 53 MB | 202 MB | 101 MB | 26% |

The drill is as strict only with the limits of the last column.

## Lease extensions with gateway-only members

The simulation requires that restarts of the primary extend no lease in a cell of three or more members. With
[gateway-only members](gateway-only-members.md), seeds 2383 and 2499 applied that to two voters and to one, which have no
majority during a restart. `checkSessionLiveness` now omits gateway-only members from the count, which changes nothing for
a cell without them.
An independent review found the old check wrong and the new one as strict.

## Races in the tests

An independent review found these as strict as before: `8db7e69` (a deadlock in the test file system), `add613a` (bits
flipped during Pebble's first reads), `20825e6` (a data race) and `0a78116` (SIGTERM before the child's trap).

The watch example of `docs/reference/http-api.md` now shows only its first six lines. On a slow machine the periodic
`id` of an idle stream arrived within its 3 s, and the transcript did not match. The review found that this dropped a
check, that no extra event follows a replay, so `TestWatchResumesAfterWholeRevisions` now makes it.

## A crash of the race detector on virtual time

One of 22 runs of `go test -race ./client` ended with a register dump. Go 1.26.8 runs a `synctest` timer that is already due
on the calling thread (`timer.modify`, `timer.maybeRunChan`), and `unlockAndRun` gives all such threads one race context.
The crash did not recur in six more runs, so the evidence is indirect: a runtime patched with a counter found two threads in that
function 39 times in two runs of the client's tests, and a program without any lockcell code crashes with a register dump too.

| Eight goroutines that repeat | Failures in 10 runs | With `GOMAXPROCS=1` |
|---|---|---|
| `AfterFunc` with a delay of 0 | 10 | 0 |
| `AfterFunc` with 1 ns | 0 | 0 |
| A receive from a 1 ns timer that has expired | 2 | 0 |

The last row rules out the first idea, a minimum delay in `clientpool`. `virtualtime.RunTest` instead sets `GOMAXPROCS` to 1,
only under the race detector and only for these tests. The counter then found no overlap, and the detector still reports a
write moved outside the pool's mutex. A fault that needs parallel threads is left to the run without `-race`: with its fix
removed, `TestPacedRequestsStayInsideTheirBatch` fails 9 of 10 times there, and 0 of 10 with `-race`.

## The simulator's and the Python client's tests (df79fe7, f047928)

Both are as strict as before. `TestDelayedMessageKeepsTheNewLearner` fails with its fix removed, and the Python test has its
original assertions. `TestSnapshotTransferSurvivesASlowSyncOfTheReceiver`, whose setup moved to a helper function, fails
without keepalives.

## Three tests restored

These had been cut for speed, without a review. Their profiles are flat, mostly Pebble's `Open`, reads and garbage
collection. `GOGC=800` saved a quarter to a half of their CPU time, but would also change the benchmarks of their packages.

| Test | Cut by | Restored | With `-short`, as under the race detector |
|---|---|---|---|
| `TestIOErrorAtEveryOperationIsReportedAndRecoverable` | 86d8152 | Every operation | Every seventh |
| The checker's randomized tests | 05d5c59 | 300 seeds | 300 seeds |
| `TestFaultsDuringCompactionsKeepDurablePrefix` | fbab13d | 100 restarts, and the threshold of three full rings | 33 restarts, same threshold |

## Default timeouts in the failure tests

Several tests raised the silence timeout from 60 ms to 1.5 or 3 s, so they missed every shorter stall of a primary. None does
now. [test-review.md](test-review.md) has the verdicts.

| Tests | Before | Now |
|---|---|---|
| The three of `test/failure/network`; `TestMetricsFollowTheCell` | 1.5 s | The same assertions on virtual time, with in-memory sockets and 256 KiB log segments |
| `TestDivergedReplicaStopsAnsweringAndRejoins` | 1.5 s | Unchanged otherwise |
| The five of `membership_test.go` | 1.5 s; each command has its result at the first attempt | A command is repeated after an unknown outcome, an expected success also after a refusal for a member's health, and a transfer if an election undid it. The four scripts of `internal/testing/sim/procedures_test.go` permit no repetition |
| `TestStalledWatcherGetsAnErrorAndDelaysNobody`, `TestConcurrentListingsOfALargeDirectory`, `TestSlowReadersFloodsAndPartialFramesLeaveMemoryBounded`, `TestHandshakeStormCausesNoSecondElection`, `TestAuthorityRotationUnderLoad` | 3 s; no election | An election passes only if its logged cause is silence and no replica's consensus stalled for 3 s. `-full-size` permits none, and neither does the new `TestClientsThatStopReadingCauseNoElection` on virtual time |

Computation takes no virtual time, so an election that a replica's own CPU load causes shows only with `-full-size` on an
idle machine, as before. The log check of the last row also misses a peer link that is blocked for 3 s while consensus runs;
the test on virtual time would see that. Scripts of the simulation alone were rejected for the network tests, because the
simulation has no transport, bandwidth or snapshot stream.

| Mutation of the product | Old tests | New tests |
|---|---|---|
| The primary's consensus goroutine sleeps 300 ms every 2 s | The two network tests that check the term pass | Both fail, and so does the new gateway test |
| It sleeps 3.5 s during the flood of slow readers | Not run | Fails |
| No log is kept for a lagging member or a snapshot's receiver | Not run | The slow snapshot test fails |
| No log is kept for a lagging member | The bulk load test fails | It passed at first, and now fails |

The first port of the bulk load test was weaker: the load took no virtual time, so the test ended before the backup knew that
it lagged. It now waits until the backup has applied the load. Virtual time had two more obstacles:

- `disk.Database` slept 2 ms while Pebble held its mutex. A goroutine that waits for a mutex stops virtual time, so a
  replica's stop hung. That sleep is now a system call.
- Pebble's in-memory file copies itself at each sync. The slow snapshot test took
  122 s under the race detector, and 14 s with small log segments (one run each, on a busy machine).

## The log's disk limit

`TestLogRetentionYieldsWhenTheDiskIsNearlyFull` failed twice by one byte. It still assumed the reserve of a tenth of the disk, so
under the new thresholds its second step reached the rule that a log keeps a quarter of the space. That frees 300 KB, which releases
a 512 KiB segment only with a lucky alignment. The test now derives the reserve from `storage.Space`, with the same assertions.
