# Random schedules of faults compare failure policies

**Problem.** The rules that blame a worker or a shard have had about thirty bugs, and each recent fix traded one case for another. The schedules that
[showed this](../bugs/handovers-2-resize-after-an-outage.md) were never committed, so no other policy could be compared with them.

**Decision.** `internal/core/planner/schedule_test.go` draws a schedule from a seed, without knowledge of the policy. A schedule has 2 to 12 workers, 2 to 60
shards and one to four faults or changes, and lasts 8 minutes. Its workers load for 0 to 3 s, and report a failure after 0 to 25 s and then every 30 s.
The measure is the time for which a shard is unserved although some worker could serve it. It includes the lease after a crash and the delay of a report, which no policy can avoid.

```sh
go test ./internal/core/planner -v -run RandomFaults -planner.schedules 2000
```

**The policy of blame.** Every shard was served at the end of every schedule. A schedule counts in the row of each of its faults.

| Fault | Schedules | Unserved shard-seconds | Unserved part of a schedule: mean; p99; maximum | Grants |
|---|---|---|---|---|
| All | 2,000 | 151,390 | 1.12; 9.3; 20.8% | 45,205 |
| A bad worker | 483 | 51,648 | 1.75; 13.8; 20.8% | 12,132 |
| A worker whose preparations hang | 442 | 28,695 | 1.17; 12.5; 18.3% | 7,117 |
| A crash loop | 484 | 76,327 | 1.94; 9.6; 13.5% | 20,757 |
| Bad shards | 513 | 47,746 | 1.81; 10.4; 13.8% | 13,021 |
| An outage of all shards | 527 | 31,953 | 1.03; 12.5; 18.3% | 15,337 |
| A crash | 490 | 55,959 | 1.37; 8.4; 15.4% | 14,801 |
| A replacement | 506 | 42,902 | 1.08; 10.4; 18.3% | 15,380 |
| A new worker | 490 | 23,964 | 0.78; 6.7; 10.5% | 9,756 |
| A resize | 495 | 36,841 | 1.06; 12.0; 15.4% | 11,129 |

Half of the unserved time is in the schedules with a crash loop. [failure-backoff](failure-backoff.md) has the policy that replaced this one.
