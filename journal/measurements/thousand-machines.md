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

**Cause.** Late replies multiplied the packets on links that consensus shares. The [lanes](../decisions/overload.md) order requests inside a
process, and cannot protect peer traffic from packet loss below it. [Client pacing](../decisions/client-pacing.md) has the reproduction on one
machine and the fix.

## With pacing

The same drills at `4dd557c` on 1,000 other machines, once each, with 20 faults. All three passed: no operation failed or was
unfinished, no healthy session was lost or in jeopardy, and each fault caused one election. The clock uncertainty was 4.4-6.0 ms.

| Fault | Operations | Median, worst-class p99 (ms) | Outage, median and maximum (ms) | Longest takeover (s) | Peak memory (MB) |
|---|---|---|---|---|---|
| kill | 1,230,828 | 30, 1,243 | 22, 146 | 13.0 | 811 |
| partition | 1,235,440 | 71, 1,426 | 88, 227 | 13.0 | 1,238 |
| pause | 2,460,400 | 467, 2,210 | 259, 470 | 13.3 | 855 |
