# The duration of the checks

**Problem.** `.ci/run` took 25 minutes on 32 cores, and one test that failed by chance discarded the run and hid the results of all
later steps. The aim was 12 minutes, with fewer such failures and with every check kept.

## Where the time went

Each test binary ran under a wrapper that recorded its wall and CPU time. The machine was shared, with a load average of 20 to 60, so the
wall times are upper bounds. The tests of real time had 12 cores, and the others 4.

| Work | Wall time of the slowest part | CPU time | Limited by |
|---|---|---|---|
| Compiling all tests and variants from an empty cache | | 1,380 s | CPU |
| Lint, with the linter's own build | | 600 s | CPU |
| Deterministic tests | `sim`, 55 s | 260 s | CPU |
| The same with `-race`, without the simulation | `state`, 107 to 174 s | 460 s | One test at a time |
| The simulation with `-race` | 268 s | 560 s | CPU |
| Seven seeds of `TestFlowControl` | | 300 s | One scenario at a time |
| Models | 49 s | 190 s | CPU |
| Saturating packages | `disk`, 43 to 79 s | 170 s | Waiting |
| Other tests of real time | `cli`, 131 to 139 s | 630 s | Waiting |
| The same with `-race` | `server`, 135 s | Not summed | Waiting |
| `bench` and `examples/dispatch`, with and without `-race` | 222 s | 190 s | Waiting |
| Python | 210 s | 100 s | Waiting |
| Install | 180 s | 390 s | Three drills of 30 s, and their builds |

All the computation is roughly 6,000 s, or 190 s of 32 cores. The rest of the 25 minutes was six steps in series that each kept about one
core busy, or a few.

## Decision

There are three stages: everything that computes, then the saturating packages, then four concurrent sequences of tests that mostly wait.
The first two boundaries existed before, and they protect the tests of real time. The gain comes from the following changes.

| Change | Gain |
|---|---|
| Python, the install test and the drill's defects run beside `test` and `race` | Their 400 s or more leave the critical path |
| The simulation does not run under the race detector | 560 s of CPU time. The other deterministic packages still do |
| The deterministic steps run concurrently, with four scenarios of `TestFlowControl` at once | The longest of them instead of their sum |
| The three saturating packages run at once | 45 and 54 s, instead of the sums of 110 and 87 s |
| The first stage compiles with `-trimpath` and `-race` | The rolling upgrade took 30 s instead of 127 s, and no longer compiles the standard library beside other tests |
| The 24 slowest tests of `state`, `clientcore` and `cli` are parallel | With `-race`, 174 to 117 s, 82 to 27 s and 100 to 82 s. One run each, under different loads |

These changes are for reliability:

- A cell of `celltest` has a silence timeout of 5 s unless the test sets `InjectsFaults`. Fault tests and benchmarks keep the timeouts that they had.
  A search of the source for kills and pauses missed three fault tests. A temporary hook in `Process.Signal` found them, by logging each signal
  to a replica with the long timeout.
- `-toolexec=nice` lowers the priority of every compiler and linker, also of those that a test starts. It does not change the keys of the build cache.
- The file system is synced before each stage of real time, because the first stage writes gigabytes to the build cache.
- A failed step stops no other, and every test's output and duration are kept. [Six earlier failures](../bugs/failures-seen-once.md) had left no output.

## Rejected

| Option | Reason |
|---|---|
| Disjoint CPU sets, with the computing steps beside the tests of real time | It would save at most the first stage, and the two would still share the disk and the memory bandwidth. A test of real time averages under one core but needs many in bursts, such as the start of 30 cells, so a small set starves it more than a shared machine does |
| Data directories in memory | The guess was that the disk tests stall the syncs of other tests. With all saturating packages at once, with and without `-race`, a probe's `fdatasync` took 1 ms at the median, 12 ms at the 99th percentile and 145 ms at most. Before that run it took 0.8, 3.4 and 9 ms. A primary resigns only after a second |
| `test` and `race` at once | It doubles the bursts, and gains little, because Python and the install test take almost as long as both |
| `t.Parallel` in all 108 serial tests of `cli` | Most take under a second, and would start their cells beside the tests that depend on a lease's deadline |
| Selecting the remaining packages through the test cache, as before | A pattern and its complement omit no package either, and need no `go clean -testcache` |
| `golines` for the limit of 120 characters | It puts each argument on its own line, and turned 330 lines into 1,600. Breaking at the outermost comma gave about 740 |

## Two cores

With 8 cores or fewer, one test package of real time runs for every two cores, and one step at a time. On two cores of the shared machine, the first stage
took 29 minutes from an empty build cache. The other two took 49 minutes, as the sum of their steps in two runs. That leaves 12 minutes of a limit of 90.
Two packages at once shortened `test` from 835 to 586 s in one passing run. That is not the default, because one run says little about rare failures.

A plain `go test ./...` took 23 minutes on two cores of the busy machine, and the simulation's package exceeded the default timeout of 10 minutes. `TestFlowControl` now runs only
when `-run` selects it, and its step has all eight seeds. The command then passed in 19 minutes, of which that package took 7. No other package takes over 200 s.

## The first whole run

On 32 cores, in a new clone with the dependencies already compiled, the three stages took 178, 84 and 250 s, or 8.5 minutes. That run failed twice:

- `TestWorkloadReachesEveryFeatureOfTheModel` reached no grant during a lock-delay. Six seeds reach it 2 to 41 times, so any change of timing could make the one seed miss it.
  The workload now continues until it has reached every feature, for at most ten times as long.
- The race detector found that the nftables library numbers sets with an unguarded global counter. The drill now gives its sets their IDs.

The second run took 8 minutes, and found a real data race: a subscriber's loop asked the stored log for its size while the log writer reset it.
The subscriber now counts those bytes itself.

In the third run, `TestInitWaitsForAllReplicasAndRunsOnce` asked for the status before the first replica had dialed the last one again, and got the advice for a silent
peer. It now waits for the same text and exit code.

## Failures during this work

| Test | Cause |
|---|---|
| `TestClientImportsNoServerPackage` | A real fault: `pki` imported the log's messages after the split of `wire` |
| `TestMirrorLinkShowsOneRevisionDuringFailovers`, once at a load average of 127 | Its pattern for the versions also matched the link `temporary`, which the mirror renames after it has replaced `current`. The pattern now requires a revision. That link points to a version, so the test checks the same directories |
| `TestSnapshotOfThePreviousReleaseInstalls`, in 18 of 60 runs while two processes ran it, and in none of 40 alone | All copies of a fixture have one Raft ID, and a starting replica removes the other continuity records of its Raft ID. The other process's replica then had an unverified disk, and raised its revision. Each test process now has its own runtime directory |
