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

| Resource | Throughput: peak; overload | p99 before; during; 2 s after (ms) | Copies | Elections | `65b3af6` [kept](../measurements/drill-collapses.md#the-drills-of-scale) |
|---|---|---|---|---|---|
| `link` | 3,640; 3,547 | 5.3; 305; 5.7 | 137 | 1 | 63% |
| `cpu` | 10,370; **6,014** | 37; 1,936; 25 | 21,500 | 0 | 59% |

In `bursts` with two rounds, the bystanders' p99 was 54-83 ms, and 125 and 146 ms while the fleet started and stopped. The fleet's generator lagged by 227 ms on those twelve cores.

## Limited CPU lost 40%

While twice the load arrives, the cell completes 55-60% of its peak, and all of it again while the backlog drains. In that first phase a gateway spends half of its time on
its clients' sockets. It reads every request that is offered, answers probes, and refuses the writes that have waited for 5 s. Its answers to probes are then so late that
clients take it for silent, hedge, and dial.

Two attempts ran once each with 2,400 writers on three contended cores, where the committed code kept 73% and had 10,900 copies.

| Not kept | Result |
|---|---|
| In a backlog, a write causes its first probe only at the stall delay, and that probe may take as long again | 6,800 copies, and 74% |
| Also, a late reply in a backlog admits no further write of that client, down to one | 2,100 copies, and 73%. A steady writer beside the load then had a p99 of 11 s instead of 1 s, because it got no more than any other client |

The generator's lag was 37-110 ms in these runs, so they could hide a small gain.

## Where the CPU went

A profile of the replicas showed that their socket writes took twice as long in the overload as at the peak, for half as many results. We then counted the frames by kind, in the first seconds of
`overload duration=3000`. For 3,300 completed writes a second, the gateways also answered 5,000-9,000 probes, 2,200 second copies, 1,500 hedged renewals and up to 7,900 refusals, and pushed up to 1,500 credits.

Most copies were made in the first two seconds, before their clients had heard of the backlog. The first probes of 6,000 clients delayed each other beyond timeouts that an idle cell had taught them,
so every gateway looked silent. A signal from the gateway cannot help there, because it waits in the same queue.

The rows add up. Each is one run on twelve cores of a busy machine, on which the peak varied from 5,900 to 9,600 writes a second. A longer overload makes its start matter less.

| Step | `duration` | Share of the peak | Copies |
|---|---|---|---|
| Before | 3000 | 59% | About 22,000 |
| Late writes lengthen all timeouts of their connection and cause no early probe. Writes that have waited leave in one packet, and the gateway starts them together. Only a smaller window is pushed | 3000 | 73% | About 11,000 |
| The gateway's windows shrink while writes take over a second | 3000; 10000 | 78%; 79% | 14,068; 13,685 |
| A client holds its writes while earlier ones have had no reply for 400 ms. It hedges a write only to a gateway that has just answered | 5000; 10000 | 87%; 82% | 1,126; 1,491 |
| The client limits its writes instead of the gateway's window. A renewal gets 500 ms more in a backlog | 6000 | 87% | 1,176 |

Five separate voters kept **78%** with the fourth row. Their primary role moved once, away from a machine that lost 40% of its time to steal.
With the fourth row and `duration=4000`, `resource=link` kept 127%, `packets` 117% and `disk` 75%, none with an election or a session in jeopardy. The p99 2 s after the backlog was 31 against 11 ms before it,
27 against 6, and 9 against 7. In four CPU runs of the last three rows it was 30-59 ms against 34-44. In a fifth it was 638 ms, for one stall of unknown cause.

**What stands in the way of 90%.** The overload phase has 5,000 more clients than the peak phase. Their renewals and the keepalives of their standbys are 2,000 more packets a second, beside 2,600 for the writes,
and their handshakes continue for 30 s. Two writes in a packet do not pay for all that, and three would wait so long that the gateway refuses them.
A limited disk also writes each new log segment twice until segments are reused, and the short peak phase starts with one that is already filled.

## A smaller window for all requests was wrong

At ten times the rates on separate machines, reads then waited for 0.5-8 s in their clients while the gateways had idle cores. Their appliers were 200-500 ms late whatever the load, so a smaller window only lowered the throughput.
The scenario `stalls of all appliers` reproduced that, and showed that the fixed target of 8,000 requests had the same fault. Each figure is the p99 in ms of three seeds.

| Stalls of | Before this work | With the windows that shrink | The client limits only writes | Also, the target is a second of the gateway's recent rate |
|---|---|---|---|---|
| 450 ms | 1,351-2,246 | 1,228-2,258 | 1,241-2,218 | **464-474** |
| 1,200 ms | 2,932-3,832 | 3,364-3,461 | 2,718-3,348 | 1,970-2,126 |

In the third column the rate counted no point read by mistake, so the target stayed at its minimum.

**Not kept.** Holding *reads* too while earlier calls are overdue, after 100 or 250 ms, shortened the elections on full links a little. It raised the p99 after a pause of the primary from 1,330-1,810 ms to 1,900-2,410.
