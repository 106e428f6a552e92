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
