# From the baseline to today's failover

Unless a row says otherwise: five 4-core virtual machines, the reference rates and sessions, 200,000 files, 10 faults, TLS,
one run for each setting, and the p99 of the worst class. Equal runs differed by up to a factor of 1.5, so a single pair
shows only a large effect. The outage, from the fault to the next commit, repeats within a few milliseconds.

## Where the time goes

The network is a tunnel in user space. Its round trip is 2-4 ms, and it uses about 0.9 of a replica's 4 cores at the reference
load. A profile of the replicas at that load: socket calls 16%, apply 15%, reads from the store 14%, the Go scheduler 12%,
compactions 7%, router 5%, log 5%, consensus 4%. No part dominates. The machines are 50-65% busy and lose up to 18% to other
tenants, and the tail without faults is the wait for a core at each of six hops.

## What gained

| Change | Fault | Outage (ms) | p99 (ms) | Note |
|---|---|---|---|---|
| Segment log, one entry at a time, socket changes | kill | 63 | 92 | The starting point of the next rows; the baseline had 167-188 on other machines |
| Crash hint from the companion | kill | 59 | 74 | Detection 35 to 6 ms; the lease then set the outage |
| Status pushes spread over a second | kill | 57 | 90 | No gain by itself. Kept, because draining before a planned stop uses it |
| The least loaded electable replica campaigns | kill | 59 | 80 | Within the noise. After a few failovers no client moves any more |
| Heartbeat 5 ms, lease 20 ms | kill | 30 | 47 | |
| No pre-vote after a crash hint | kill, no lease | 30 to 11 | | Not the same build, so an upper bound. With a 20 ms lease it gains nothing |
| Lease 12 ms | kill | 28 to 21 | 125, 96, 93 to 61, 64, 55 | Alternating. A second group, disturbed by a client regression, gave 62, 54 to 81, 97 |
| Silence timeout 60 ms, adaptive in each backup | silent | 96 | 132 | One overloaded backup delayed the majority |
| One adaptive timeout, from the gap that all backups saw | silent | 81 | 107 | A fixed 60 ms gave 76 and 88 |
| 1 MiB in flight to a backup instead of 8 | pause | 220 to 143 | 2,808 to 473 | The catch-up had filled the primary's link |
| Ignore an append response with index 0 | pause | 101 | 113 | From 230-730, with appends counted as signs of life in the same build |
| One entry at a time | none | | 44 to 37 | Cell CPU 6.2 to 5.7 cores |
| That wait bounded by 1.5 ms instead of 5 | none, 750 workers | | 20, 24 to 16, 17 | Costs 0.6 cores at full load |

**The response with index 0** is a pitfall of the Raft library. A resumed replica answers queued appends of an old term
with an empty response in its new term. If the sender leads that term too, it reads the response as an empty log, and sends
a whole snapshot after every pause.

## What did not

| Attempt | Result |
|---|---|
| Dropping superseded appends and repeated acknowledgements | p99 37 to 35 ms, CPU unchanged. Kept: it is small |
| Raw socket calls that bypass the scheduler | 5.8 to 5.7 cores, near the noise. Kept |
| Delayed TCP acknowledgements between replicas | About 12% fewer packets, but p99 equal or worse in five of six pairs, and more CPU at low load. Removed in `d7b9a59` |
| A gateway sends at most once in 1 or 2 ms | 2-11% less CPU, median 1-4 ms worse, p99 no better on one group and 4-6 ms better on the other. Not kept |
| `GOGC=400` | No gain; memory 660 to 1,081 MB |
| `GOMAXPROCS=2` | 4% less CPU; p99 40 to 58 ms |

## Not tried

- An election that replicates during the rest of the lease. With a 12 ms lease, the election's own round trips cover most of it.
- A silence timeout below 60 ms. Healthy primaries stalled for 58 and 133 ms, in a connection storm and a bulk load, and
  each stall caused an election.
- Leases for the backups, which would save reads one round trip. Writes and locks set the p99 of the worst class.
- A faster start with 400,000 sessions, beyond the halving in `state-store-speed.md`. It is what limits that axis.
