# Shard assignment

[Shard groups in the cell](shard-groups.md) have replaced this design.

## Problem

6,000 workers must share 20,000 shards evenly, with few moves and without quadratic load on the cell.

## Options

Only the last was built; the figures of the others are calculated.

| Design | Cost |
|---|---|
| Every worker watches the membership and computes a rendezvous hash | 6,000 events for each change and 18 million while the fleet starts. With 3.3 shards a worker, shares range from 0 to about 12 |
| Workers compete for free locks up to a quota | The quota needs the worker count, and each release wakes or is polled by the whole fleet |
| An elected coordinator writes one assignment file for each worker | One event for each change, and about 3 requests for each shard that moves |

## Choice

The coordinator. Exclusivity does not depend on it: a worker still acquires each shard's lock, and waits behind the former owner.

`go test ./client/shards -run Proportional -v -workers N`, on virtual time, with one worker joining every 5 ms:

| Workers | Shards | Moves during the start | Requests during the start | Requests to replace one crashed worker |
|---|---|---|---|---|
| 150 | 500 | 1,998 | 6,194 | 30 |
| 6,000 | 20,000 | 153,374 | 453,087 | 30 |

## Electing the coordinator

- On a worker's 12 s lease, a coordinator that crashes just before another worker expires would double that takeover time. So a
  candidate has a second session with a 2 s lease, and only a few workers are candidates.
- Taking candidates from a lock's queue selects the oldest workers, and a rolling restart would replace the coordinator, which
  reads every assignment, 6,000 times. So the coordinator appoints random candidates. The queue only guarantees that one exists.
- Two appointed candidates were too few. A test that crashes the coordinator and one other worker failed whenever that worker
  was the other candidate. There are now three.
- Jeopardy keeps the sequencer, so a write abandoned at jeopardy could commit after the same coordinator had read the files
  again. Its writes therefore ignore cancellation, and end only with an answer or with the session.
