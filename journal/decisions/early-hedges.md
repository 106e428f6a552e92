# Early hedges

**Problem.** On separate machines the kills no longer set the p99. With 100,000 workers, the p99 of the 200 ms after a kill was 107 ms, and that of the 200 ms before the next one 97.
The tail belonged to gateways whose hosts stole their CPU for 100 to 400 ms at a time. Their clients had a p99 of 215-440 ms, and the clients of the others 61-110.

Three rules missed those stalls. [Shedding](client-shedding.md) needs a delay that lasts 1.2 s. The gateway still answered [probes](client-hedging.md), because only its applier or its parent was late.
And the client's probe delay follows its own 98th percentile, so it had learned to expect the stalls.

**Decision.** A call that takes twice the client's median latency gets one copy on the standby connection, instead of a probe. The median of the last 15 calls does not learn the stalls,
and it needs few samples: a worker of the large fleet makes one call a second.

## Measurements

The runs had 200,000 files and 8 kills, and are in their order. Each cell has the median, p99 and p99.9 in ms. The hosts' contention changed more between runs than the versions did, so compare only neighbors.

| Load | No early hedges | Delay of 2.25 medians | Delay of 1.75 medians |
|---|---|---|---|
| Large fleet, [flat tree](choosing-a-parent.md#no-relays) | 32; 213; 411 | 29; 164; 258 | |
| Large fleet | Not run | 29; 139; 211 and 30; 371; 584 and 37; 184; 339 | 33; 157; 409 and 29; 137; 312 |
| Large fleet, alternating | 39; 312; 722 and 61; 739; 1,352 | | 35; 237; 627 and 46; 539; 1,075 |
| Ten times | Not run | 45; 233; 358 and 80; 644; 1,142 | 48; 285; 484 and 65; 418; 979 |
| Ten times, alternating | 97; 549; 754 and 63; 300; 502 | | 65; 350; 634 and 60; 340; 511 |

All three pairs of the large fleet gained about a quarter. In the first, the five gateways with 0.8 to 1.2 cores of steal and all their clients had a p99 of 126-369 without hedges. At ten times the rates the gain is unclear, because the standby is saturated too.
Hedges were 3% of the mutations at 2.25 medians and 8% at 1.75, so we chose 2.

## What bounds their load

| Rule | What happened without it |
|---|---|
| One hedge is in flight, and one more for each in a row that has won | At the start of an overload each client would have copied nine writes |
| A hedge that loses costs ten calls of the budget, and one that wins nothing | A client on a gateway that is late for a third of its calls had used its budget after 12 hedges |
| The hedge replaces the probes of both connections, and the next packets wait as they do after a probe | In the simulator's `stalled links`, 8 of 24 seeds missed their p99, against none without hedges. This rule left 5 |
| After a loss, the delay is at least twice the last late reply | The median needs eight calls to notice that the whole cell is slow. This rule left 1 |
| No hedge goes to the primary, a shedding or remote gateway or a full link, and none copies a scan or a large write | Not measured |

In `stalls of one applier`, the p99 fell from under 100 ms to under 50.

## Tried in the same runs

| Change | Result |
|---|---|
| A poll every 2 ms instead of 8 while a read index is late | The wait for the poll fell by 2 ms and that for the read index rose by 6. The p99 was 620, in a contended minute |
| A poll every 16 ms | The median rose by about 10 ms, at both loads |
| No shedding during a stall of the applier | 149 and 691, beside 137 and 644. We kept it, because it moves calls without copying them |
| A client whose calls queue waits between two packets for as long as they do, up to 80 ms | At ten times the rates, on every other gateway within one run, those gateways sent 20-30% fewer packets for each call. Their p99 was 358 against 452 in one run, and 793 against 558 in the next, and followed their steal. On all gateways it was 6,492 and 7,672, against 1,378 and 3,533. The appliers were the limit, and not the packets |
