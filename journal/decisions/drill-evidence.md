# A drill must not pass without evidence

## Problem

Three scripts passed on 6bbbd85:

| Script | Why it passed |
|---|---|
| No load, and `expect latency_ms.p99 < 5` | A figure that was not measured is 0. All nine promises "held" on 0 records |
| A stopped majority, 0 operations completed and 86 unfinished, and `expect operations.failed == 0` | An unfinished operation is not a failed one |
| `disconnectworkers all 100`, a 4 s outage 2 s later, and `expect latency_ms.max < 500` | A worker's operations were dropped for a whole lease after any fault. The same history now gives a maximum of 3,990 ms, with 2 operations excluded |

The 12 s existed because a worker that resumes needs time to learn that its sessions expired. No output showed the number of
dropped operations, and the chart drew them as zero throughput.

The same mistake, that any fault of a worker excuses everything near it, was in five more places:

| Place | What a 1 ms disconnection did |
|---|---|
| P6 | Excused the loss or jeopardy of a session for a lease |
| P5 | Removed a standby's takeover from the check and from `takeover_ms`, however long ago it was |
| Watches | Excused a stalled watch for 15 s |
| A contended acquire of `dispatch` | Dropped the time of the handover from that holder for the rest of the run |
| Progress lines and the worker's log | Hid every later failure of that worker |

## Options

| Question | Option | Assessment |
|---|---|---|
| A figure without measurements | `null` in report.json | Breaks programs that read numbers, and does not cover `operations.failed` beside unfinished operations |
| | Tell users to expect a `count` too | What the docs did. No standard drill followed it for `operations.failed` |
| | A range for each metric | Chosen. An expectation is decided only if its whole range agrees. One rule covers missing samples (any value), unfinished operations (`failed` up to `failed + unfinished`) and unfinished takeovers and restarts (`max` or more) |
| A count over nothing | Always inconclusive | `expect operations.completed >= 1` would never fail |
| | It can fail, but not pass | Chosen |
| A promise without evidence | The run is inconclusive | Only a script that removes the majority tests P7, so `failover` could never pass |
| | The promise is inconclusive, and the verdict line names it | Chosen. `expect evidence.P7 >= 1` makes a promise mandatory |
| Failures after a pause that outlasted the lease | Exclude them | Needs a rule for which errors the fault explains, which is how the 12 s arose |
| | Count them | Chosen. They are what the application sees: 20 of 693 in one run of `paused-holder`, whose p99 is therefore infinite |

For sessions, a worker's faults now count by their duration, together with outages, against the third of a lease that
already applied to outages. No new threshold was needed.

A crash never ends, so the operations of a crashed worker were already excluded only if they overlapped it. The reference
load has no other worker fault, and its figures are unchanged.

## What the reruns found

Only `random` and `paused-holder` pause or cut off workers, so only their figures changed. `random` now excludes 1-5% of its
operations.

**Slow calls after an outage.** A healthy worker's calls took about 1 s each for 10 s, while the cell had a primary. The client
takes an outage for congestion and [paces](client-pacing.md) its requests. With 3 replicas, `spawn counter 10 rate=20`,
`spawn read 10 rate=100` and `pausenode all 4000`, the operations due 0.5-3.5 s after the resume had these p99 latencies, in
alternating runs on a busy machine:

| Client | p99 (ms) |
|---|---|
| Unchanged | 2,198, 2,671, 1,820 |
| Without the window and the pacer | 138, 93, 30 |

Both were kept, because they prevent a collapse on a full link. The cost is time; no operation failed.

**A transfer that never ended.** Two of seven runs of `random` were aborted because `transferprimary` had selected the backup behind
`delay=50..150 bandwidth=512`. That backup kept suspecting the primary, 172 times in one run, and the cell refused it for 60 s as not
reachable. By the code, a voter is unreachable after two silence timeouts without a reply, and that timeout follows the majority.
The refusal is right, so the step changed. Selecting only unaffected backups would have dropped transfers over a slow link from the
drill. The step therefore tries the selected backup once, and only then takes one without a degraded link.

Those runs were reported as failed, for the operations that the abort itself had cancelled. An incomplete run now decides no
expectation.
