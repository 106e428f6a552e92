# Backoffs replace blame

**Problem.** The cell chose among a bad worker, a bad shard and an outage of all shards. It used two suspects for each shard, a sample of 64 shards,
the time at which a worker had probably recovered, and counts of restarts. Those rules had about thirty bugs and ten known issues, and each recent fix traded one case for another.

**Decision.** A failure starts a backoff, and nothing is classified. [The manual](../../docs/guides/shards.md#failures) has the rules. Three of them do most of the work:

- A failed shard stays with its owner, which retries it, and its move is prepared like any other. A repaired shard is thus served at once, and a move on an outdated report interrupts nothing.
- A failing worker has a *window*: it takes as many failed shards as it has shards without a failure. An outage closes every window, so it needs no detection.
- A shard has its own backoff from its second worker on, and balancing ignores its cost meanwhile.

The records keep their layout, so the upgrade converts nothing, and the new planner also works on a state of format 5. `groups/format5.go` replays older entries.

## Measurements

Both policies ran on the [random schedules](failure-schedules.md). I traced and tuned to seeds 0 to 1,999. The seeds from 200,000 on ran once, after the last change.

```sh
go test ./internal/core/planner -v -run RandomFaults -planner.first 200000 -planner.schedules 3000 -planner.each
```

| | Blame, seeds 0-1,999 | Backoff | Blame, 3,000 new seeds | Backoff |
|---|---|---|---|---|
| Unserved shard-seconds | 151,390 | 118,362 | 233,229 | 174,589 |
| Unserved part of a schedule: mean; p99; maximum, % | 1.12; 9.3; 20.8 | 0.70; 5.5; 20.6 | 1.03; 8.8; 22.4 | 0.67; 5.8; 22.4 |
| Schedules with a shard unserved for over 60 s; longest gap | 16; 130 s | 5; 87 s | 24; 109 s | 8; 103 s |
| Schedules that are better; worse | | 555; 52 | | 804; 67 |
| Grants | 45,205 | 36,988 | 62,417 | 49,419 |
| Preparations | 28,950 | 43,443 | 39,344 | 56,552 |

Every kind of fault gains: bad shards 41%, hanging preparations 34%, outages 29%, bad workers 18% and crash loops 14%. The rest is mostly the lease after a crash and the delay of a report.
The further preparations are mostly loads that used to follow the grant.

**The worse cases.** Seed 1620 has 1,884 unserved shard-seconds instead of 336, and seed 201,495 has 2,040 instead of 131. Both have two workers.
One is idle in the backoff of a crash loop that has ended, and so takes no failed shard, when the other turns bad. Under blame, the shards had happened to stay on the right one.
In other traced cases a repaired worker waits up to a minute until its last report has expired, or a retry returns to a worker whose preparations hang, which costs 30 s.

| Step, on seeds 0-999, where blame has 77,167 | Unserved shard-seconds |
|---|---|
| Owners keep failed shards, moves are prepared, and failing workers have windows | 68,518 |
| After its backoff a worker has one shard for 30 s. Before, that shard proved it at its grant | 65,554 |
| A crash loop is recognized by a session that never renewed, and its new sessions are the last receivers | 62,255 |

**The planner's time** has not changed. In `BenchmarkLargeGroup` the first assignment, 20 idle seconds and the preparations after a crash took 3.2, 0.14 and 1.15 s before, and 2.8, 0.14 and 1.09 s after, in one run each.
On a real cell, an idle group of 1,000,000 shards and 60,000 workers cost the primary 0.017 cores for the planner and 0.003 for the counts, in a profile of 15 s.

## The known issues

| Issue | Result |
|---|---|
| groups-4 | Fixed: nothing samples the other shards |
| handovers-1 | Fixed by the 30 s with one shard |
| handovers-2 | Fixed: a failing worker acts only on a report of the last 5 s. A new worker can still take shards on a report of the last 30 s, but prepares them |
| rebalancing-1 | Fixed: retries prefer workers that serve a shard. The cause was also the limit of 4 shares, which was one shard there |
| rebalancing-2 | Fixed: only the last worker is avoided |
| handlers-4 | Fixed: a retried shard adds no load |
| waits-3, workers-2 | Fixed. Restarts of the last 6 s have a share of unowned shards, and none in a drain, so no count has to explain them. No crash shows before its first missed renewal |
| known-8, fleets-3 | Undecidable. Their tests show two histories with equal logs and opposite right answers |

## What was not built, and wrong guesses

- **A report of success.** Existing workers send none, so the cell needs the timeout anyway. A handler cannot know more than that it has not failed yet.
- **A window of one for every new session,** instead of the table of crashes. A deployment must move each shard once, to a worker that is seconds old, and only the table recognizes a worker that crashes every 20 s.
- **No withdrawal.** The second worker's failure still ends the first one's backoff. Otherwise a bad shard would raise the alert for healthy workers.
- **Moving only on a recent report** lost the shard of a handler that reports once and waits for its revocation, because the backoff outlasts the report. A report now counts from the end of the backoff. That adds 5% more grants.
- **Preparing every failed shard** would evacuate only 256 shards for each preparation time, which the small schedules cannot show. Beyond the limit of concurrent moves, a shard that has just failed moves unprepared.
- **Two fixes of the worse cases** only traded them for others, and were not kept. Keeping a retry off the worker whose preparation failed last gave 118,402 shard-seconds.
  Also giving failed shards to an idle worker in a crash backoff gave 118,191, with 3% more grants.
- **Balancing returned a recovered shard** to the worker on which it had failed, every minute. It now gives such shards last.

**Costs.** The handler of a bad shard runs about once a second, where the shard used to rest without an owner. The cell ignores all but one of its reports in 10 s, because each change costs the planner a round.
A worker that has recovered gets its share 30 s later than before.
