# No second copy of a write in a backlog

**Problem.** Under twice its peak load, the drill `overload` kept only 57% of the peak throughput with limited CPU, and 62% with limited packets. The cell
deduplicated 21,600 and 27,800 copies, for about 80,000 and 43,000 writes.

**Cause.** A client hedges a call after 0.3-2 s, even if its gateway answers probes, because that gateway may have lost its disk or its link to the primary.
In a backlog every write takes that long. The budget of hedges did not help: it allows each client a burst of ten, and 6,000 clients had about ten writes each.

**Choice.** The gateway knows what the client cannot: its writes do complete. Its credit has `has_write_backlog` for a second after a write that took 150 ms.
A client then probes instead of hedging, as it already did for large writes. A gateway that completes nothing loses the flag, so its writes move as before.
The flag is in the credit, because a changed status would be pushed to every connection.

## Measurements

The drills had `duration=4000`, and twelve cores of a machine with a load average of about 80. Each figure is one run, and no session was in jeopardy.

| Case | Before | After |
|---|---|---|
| `write backlog of a fleet` in the simulator: hedges of 5,600 writes; time | 2,343; 10.7 s | 133; 8.6 s |
| `resource=packets`: throughput at the peak and in the overload; copies | 2,406 and 1,499; 27,800 | 2,858 and 3,041; 1,500. The primary's role moved once, because its own full link made another voter look faster |
| `resource=cpu`: the same | 4,092 and 2,349; 21,600 | **6,854 and 4,556**; 18,300 |

Two later runs had `duration=5000`, a calmer machine and a generator lag below 5 ms. The p99 is that of the bystanders.

| Resource | Throughput: peak; overload | p99 before; during; 2 s after (ms) | Copies | Elections | `65b3af6` [kept](drill-collapses.md#the-drills-of-scale) |
|---|---|---|---|---|---|
| `link` | 3,640; 3,547 | 5.3; 305; 5.7 | 137 | 1 | 63% |
| `cpu` | 10,370; **6,014** | 37; 1,936; 25 | 21,500 | 0 | 59% |

In `bursts` with two rounds, the bystanders' p99 was 54-83 ms, and 125 and 146 ms while the fleet started and stopped. The fleet's generator lagged by 227 ms on those twelve cores.

## Limited CPU still loses 40%

While twice the load arrives, the cell completes 55-60% of its peak, and all of it again while the backlog drains. In that first phase a gateway spends half of its time on
its clients' sockets. It reads every request that is offered, answers probes, and refuses the writes that have waited for 5 s. Its answers to probes are then so late that
clients take it for silent, hedge, and dial.

Two attempts ran once each with 2,400 writers on three contended cores, where the committed code kept 73% and had 10,900 copies.

| Not kept | Result |
|---|---|
| In a backlog, a write causes its first probe only at the stall delay, and that probe may take as long again | 6,800 copies, and 74% |
| Also, a late reply in a backlog admits no further write of that client, down to one | 2,100 copies, and 73%. A steady writer beside the load then had a p99 of 11 s instead of 1 s, because it got no more than any other client |

The generator's lag was 37-110 ms in these runs, so they could hide a small gain.
