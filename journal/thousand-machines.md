# The drill on 1,000 machines

Full-size `rookline.drill` at `1067194`, once for each fault, with 10 faults planned: five 4-core replicas, a runner and 994
worker machines. No agent was lost, and the clock uncertainty was 3.8-4.7 ms. Rehearsals on 32 and 120 machines had passed.

| Fault | Verdict | Completed, failed, unfinished | Outage, median and maximum (ms) | Healthy sessions lost |
|---|---|---|---|---|
| kill | Passed; median 264 ms, p99 2,685 ms | 618,170, 0, 0 | 53, 236 | 0 |
| partition | P6 violated after the seventh fault | 331,512, 512,216, 666,593 | 201, 8,057 | 39,604 |
| pause | P6 violated after the third fault | 247,773, 549,697, 652,341 | 163, 1,137 | 39,632 |

In both failures throughput fell to almost zero, and the runner found no primary within 60 s. The outages above omit that
time. Neither run reached the final audit, so they do not show whether every write survived.

**Evidence.** Peer connections timed out, and the primary stepped down because no majority answered. The replicas' tunnel
interfaces dropped hundreds of thousands of outgoing packets (783,000 beside 2.1 million sent, on one). Load averages were
21-26 on 4 cores. In one sample the virtual machine's own processes, the tunnel among them, used 2 cores and lockcell 0.85.
One gateway reached its 128 MiB limit of requests in flight.

**Hypothesis, not confirmed.** Reconnections and retries after a failover fill the replicas' links, which consensus shares.
The lost heartbeats cause the next failover and more retries. The [lanes](overload.md) order requests inside a process, and
cannot protect peer traffic from packet loss below it.

**Not fixed.** The next step is to reproduce it on a few machines with capped replica links. Candidates: a silence timeout
that grows after consecutive elections, a retry budget in the client, and a lease clock that stops while the cell commits
entries but few renewals reach it.
