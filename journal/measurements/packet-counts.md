# The packets of a serving voter

**Problem.** Under kills, three voters carry all clients. They sent about 12,000 packets a second, of which their clients' calls explained 8,500.

**Method.** `tcpdump` on each member's link, for 6 s of `rookline` with kills, TLS and 50,000 files. The members had a network namespace each on one machine, with an MTU of 1,500.
A segment that the kernel splits later counts once.

| Packets a second on one of three serving voters | Out | In |
|---|---|---|
| Clients: frames. 6,830 are calls, 500 renewals, and 200 probes of standby connections | 7,800-8,100 | 7,570-7,850 |
| Clients: bare acknowledgements | 220-240 | **7,600-7,880** |
| The two voters that alternate as the primary: frames | 950-1,270 | 1,120-1,430 |
| The same: bare acknowledgements, mostly of appends above one segment | 450-460 | 170-180 |
| Other serving voters, as confirmers of reads: frames and acknowledgements | 220-1,240 | 220-1,240 |
| Total | 10,300-11,100 | 17,600-17,700 |
| Further packets after segmentation | 1,250-1,360 | 1,170-1,220 |

For two seconds after the first kill, the replacement of lost standby connections adds 400-900 packets a second.

**In a collapse, 70% of the outgoing packets are bare acknowledgements:** 8,700 of the 12,500 that the link carried. The kernel acknowledges a request that has no reply after 40 ms,
and a read needs the same link for its read index. A queue of 35 ms therefore doubles the packets, and keeps itself. No socket option lengthens those 40 ms.
A link that carries less than twice the load thus survives only stalls of about 60 ms.

## Changes

| Change | Effect by itself |
|---|---|
| The next poll waits, for up to 8 ms, while a read index is later than the fastest one | In the second after a kill behind a limit of 12,500, the frames to peers fell from 1,900-2,300 to 1,200-1,600 a second. In the simulator, with links of 15,000 that stall, the p99 was 318-621 ms against 499-802. With a bound of 5 ms it was 456-932. The simulator's figures are from a version that waited for every read index |
| `TCP_QUICKACK=0` after each write | See [pacing-only-a-full-link](../decisions/pacing-only-a-full-link.md) |

The comparison with the fastest index keeps a distant member at its normal interval. Rarer polls also look like a lighter load, which would end the pacing of polls, so that load is measured over three
times as long while an index is late. Doing so always kept a nearly idle primary polling: its CPU rose by two thirds, and `pause with little CPU` lost sessions in 3 of 24 seeds.

## A late probe cost two packets

The scenario `paused primaries` missed its 14 s in about one seed of twenty. The others probably passed by accident. In the one that we traced, the start of the fleet had filled the links, and left a send interval of 2 s in force at the first pause.
When fewer hedges made that start calm, two thirds of the seeds failed. Their links filled within the 180 ms before the election, which then took 1.7-3.4 s.

In a stall, each call cost 1.75 outgoing packets instead of one. The kernel acknowledges a request after 40 ms, and then leaves the mode of delayed acknowledgements. A probe after that time is
acknowledged at once, and answered too. Real sockets confirmed it: three segments for a request and a probe, and two with `TCP_QUICKACK=0` in between. The timer fired after 40-50 ms.

| The gateway sets `TCP_QUICKACK=0` | Seeds that miss 14 s from a calm start |
|---|---|
| Only after a write | 8 of 12 |
| Also 50 ms after an unanswered request | 18 of 24, because most late probes came after 40-50 ms |
| Only after a write, and probes that would wait up to 60 ms leave after 25 | 4 of 6 |
| **Also in each round from 40 to 50 ms** | 1 of 24, and 4 of 96 on a later tree |

The scenario thus no longer depends on its start, but **fails as often as before**. In the failure that we traced, one voter had no clients, and the three others were nine tenths full before the pause.
With early hedges, 2 of 48 seeds failed.

The change does not rescue a link that carries 1.2 times its load. These runs had the reference load, six kills and a limit of 12,500 packets a second:

| p99 | Before | With this change, the rules for [write backlogs](../decisions/write-backlog.md), early hedges and evenly spread clients |
|---|---|---|
| Simulated at 11,000 packets a second, four seeds | 2.1-2.8 s | 1.2-1.4 s |
| Real, behind `tbf`; the generator's lag was 99 and 110 ms | 2,222 ms | 2,193 ms |
| Real, behind `limitlink`, which counts the packets after segmentation and drops them | 17.3 s, and 3 sessions in jeopardy | 15.7 s, and 3 |

Renewals still have packets of their own. They are a twentieth of a voter's outgoing packets, and a stall multiplies the others by two to three, so sharing them was not built.

## Not kept

| Attempt | Result |
|---|---|
| A client's second renewal is early by a random time | It removes waves of about 800 packets a second in a fleet that starts together. No p99 improved. We also blamed it for a failure of `pause with little CPU`, whose cause was probably that longer measurement of the load |
| Standby connections are probed every 20 s instead of 10, with later TCP keepalives | It would save 1% of the packets, and a silent standby would be replaced later than its test allows |
| A client probes its standby before it hedges, and hedges only if that answers much sooner | 1,377-2,305 ms in collapses of the simulator, which is within their spread |
| The longer measurement also lasts for 64 ms after a late index | Behind a delay of 2.5 ms, it keeps all rounds paced, where 33-56 in 200 ms are not. But `stalls of one applier` had a p99 of 82 and 103 ms in two of eight seeds, against at most 54 |
| No probes at all | The same collapses still cost 1,950-2,610 ms |

## Datagrams

Datagrams would remove the acknowledgements in both directions. We tried them in the [floor](baseline-at-scale.md#method), with AES-GCM, 240 one-core generators and one run each.

| Multiple of the reference load | TCP: p99 (ms); busy cores of a serving machine | Datagrams |
|---|---|---|
| 1 | 66; 1.25 | |
| 4/3 | 34; 1.47 | 90; 1.15 |
| 2 | 34; 1.82 | 73; 1.32 |
| 3 | | 47; 1.55 |

The p99 follows the hosts' steal, not the protocol. Datagrams save 22-27% of the machine's CPU, and three times the load costs what 1.5 times costs with TCP.
They were not built, because TCP carried twice the load on these machines, and `rookline` had a p99 of 73 ms under 20 kills there, with 200,000 files and the new pacing.
For the same reason the two voters that alternate as the primary still have no clients.

**Limit.** On one busy machine, a limit of 12,500 outgoing packets a second still has a p99 of 2,000-2,850 ms. The first collapse comes within seconds of the first or second kill.
That limit is only 1.2 times the load. The generator's lag was 35-98 ms in those runs, so the machine's own stalls probably start the collapse.
