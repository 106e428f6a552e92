# Shard groups in the cell

## Problem

The [elected coordinator](client-shards.md) kept a group in ordinary files. Only Go could join, a resize stopped the fleet, `rm -r`
left every shard unowned in a "healthy" cell, and nothing showed a failing worker. The design below was chosen by reasoning; the
alternatives were not built.

## Where the assignment lives

| Option | Consequence |
|---|---|
| A table from shard to target worker; the worker acquires the lock | Two requests and two round trips for a move, a wait for each shard, and a second record that can disagree with the lock |
| The same table; a release looks up the target and grants | Expiry, lock-delay, the wait after a restore and the claim quota each need a second implementation |
| **No table: the cell queues the next owner on the lock** | The existing queue does all of that, in bounded steps. Queueing behind a released worker needs no further mechanism |

The only record for a shard says that its grant is revoked or failed, so a settled group stores nothing but its locks.

## Telling the worker

Events on `GROUP/workers/SESSION_ID` go through the ordinary lock watch. Watching `GROUP/shards` would send every move to 6,000
workers. A stream of its own would have been a third kind of open call. The cost is that a recursive lock watch above a group sees new
event types. The released Go and Python clients pass unknown types through.

Routers need the owner's value without a read. Adding it to every `LOCK_ACQUIRED` would shorten the watch history of all users, so only
the events of a group's locks have it.

## Planning

- The planner keeps a copy of each group, and rereads the shards whose version has changed. Following events instead would
  have needed a second path for gaps and snapshots. A round is linear in the workers, not in the shards.
- Shares come from a divisor method (Sainte-Laguë). Rounding exact quotas by largest remainder can move a shard between two workers
  when a third joins.
- "Each shard moves once" needed no notion of a replacement. Balancing waits for a quiet period, a departing worker's shards go to the
  least loaded, and ties go to the newest. Matching by name was rejected, because the pods of a Deployment change names.
- A quiet period alone does not protect a worker that starts a minute before the others, and a fixed cap leaves shards unowned. The
  start limit grows fourfold in each period and ends after five.
- Preferring healthy workers would have sent every shard to the last healthy one when a shared database fails. The preference ends at
  4 times a worker's share.
- A stuck move does not count against the limit of concurrent moves. Otherwise one hung worker stops all balancing.

Counts from `go test ./internal/core/planner`, 30 workers and 100 shards:

| Deployment | Grants | Releases without a grant at their revision |
|---|---|---|
| New worker first, in batches of 1, 7 or 30 | 100 | 0 |
| Old worker first | at most 108 | 0 |

`go test ./client/shards -run Proportional -v -workers N`, one worker joining every 5 ms. The figures in parentheses are the coordinator's.

| Workers | Shards | Grants during the start | Requests during the start | Requests to replace one crashed worker |
|---|---|---|---|---|
| 150 | 500 | 500 (1,998) | 600 (6,194) | 7 (30) |
| 6,000 | 20,000 | 61,244 (153,374) | 65,244 (453,087) | 7 (30) |

The test sets both delays to 250 ms, which the 30 s start of the large fleet far exceeds. The new request counts omit the planner's commands.

`go test ./internal/core/planner -run NONE -bench Plan` times the first plan of a new primary and a later one.

## Mixed fleets

`test/mixedfleet/run.sh 6bbbd85` replaces 6 released workers of 60 shards, with 3 primary kills. One run, on a loaded machine:

| `MaxShardsPerWorker` | First | Handovers | Not at one revision | Longest time without a holder |
|---|---|---|---|---|
| none | new worker | 73 | 0 | 0 |
| none | old worker | 86 | 10 | 12 ms |
| 12 | new worker | 64 | 20 | 21 ms |
| 12 | old worker | 80 | 36 | 20 ms |

With a maximum, a new worker can queue for only that many shards, and cannot know which will be released. A shard that becomes unowned
therefore replaces one of its waits. Queueing the newest worker for all external shards would give it exactly the next drained share,
but costs 20,000 queue changes for each of 6,000 replacements.

## What went wrong

- The simulation (seeds 60, 80 and 100, with a small step budget) found a release that did not grant. The last release of a leaving worker
  also deleted the worker, which counted as the step's one allowed change. The deletion now counts only in a session's removal.
- The released `Drain` ended the handlers at once. A fast handler would then release before the planner has queued a successor, so `Drain`
  waits for the revocations. A limit of one second on that wait [was a mistake](shard-handover.md).
- A handler has no error result, and returning early was documented as a retry. Three early returns in a row now count as a failure. The
  report does not release the shard, so a lone worker keeps its sequencer as before.
