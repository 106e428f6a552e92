# A slow member sheds clients

**Problem.** On [separate machines](../measurements/baseline-at-scale.md), the tail belonged to one or two members. A backup that lost 1.5 cores to steal gave its clients a p99 of
2,376 ms, while another backup had 177 ms and two voters were idle. Its clients stayed, because it answered every probe and never lagged by 400 ms.

**Decision.** Each member under load measures its own delay, compares it with the median of the cell, and asks a fraction of its clients to use their standby
connections. [The last section](#the-rules-in-full) has the rules.

## Choices

| Choice | Alternative | Reason |
|---|---|---|
| The member decides | Each client compares its two connections | A client makes three calls a second and does not use its standby. It would need many seconds, or many probes |
| The member times reads of its own | It times the clients' requests | Their latency depends on their mix, and a member without clients could not know when it is fast again |
| A probe's time runs from when it was due | From when it started | A stopped process starts no probe, so it would miss exactly its stalls |
| The median of seven maximums of 100 ms | A mean | The target is a p99, and a failover or one pause of the collector must move nobody |
| Reports carry all delays, and the primary takes the median | A geometric mean, which merges in constant space | With two slow members of three, a mean sends all clients to the third. A report has at most 256 small numbers |
| A member is slow only if it also was 500 ms ago | The latest delay | A report takes up to 500 ms to the primary and back. When all members become slow together, each would exceed the old median |
| A fixed threshold for each connection | A random choice in each period | A change of the fraction then moves only the difference |
| A shed connection stays open as the standby | The client dials a third member | Moving and returning then cost no handshake, so shedding adds no load |

The first version ranked a shed connection above the primary. With five voters, a quarter of the clients have the primary as their standby, so they stayed, and
the simulated p99 remained 52 ms against a normal 12.

The first version also counted the peers' requests as load. The probes of an idle cell then kept each other going, which we noticed only because the simulator
gave such a cell more CPU and so no longer caught a deliberate defect. Only the requests of a member's own clients count now.

## Stalls of the applier

At ten times the rates on separate machines, the remaining tail came from stalls of 100 to 400 ms in the appliers of one or two gateways. They end before the
median of seven periods notices them, and before a gateway counts as lagging. A faster controller would react to noise: any member that is over the limit an
eighth of the time would end up shedding all clients. The lateness of the applier needs no comparison in time, because no failover causes it, so it acts at once.
In `stalls of one applier`, that lowered the p99 from 237-250 ms to under 100.

## Measurements

The scenarios `slow backup` and `slow gateway` of `TestFlowControl` stop one member for half of each 100 ms. In eight seeds each, the p99 was within twice the
normal one after 5 s, and three quarters of the clients were back 15 s after the repair. In `uniformly slow gateways`, neither a kill nor that stop on
every gateway moved a client.

## The rules in full

A member that is much slower than its peers [sheds](../../internal/core/shedding) clients. Under load, each member makes a read of its own every 20 ms. Its *delay* is
the slowest such read in a typical 100 ms, so stalls, a lossy link, a slow parent and a late applier all count, but one failover does not.
The delays travel up the tree, and the primary returns their median.

While a member's delay exceeds 1.5 times the median plus 5 ms, it asks a growing fraction of its clients to use their standby connections. The fraction grows in
proportion to the excess, by at most all clients in a second. It falls more slowly once the member is fast again, and the clients then return. If most members are slow, nobody moves.

A member whose applier is later than twice the median plus 50 ms asks all its clients at once, for as long as that lasts. They also repeat their late calls on their standby connections.

The backups also compare their numbers of active clients, and [refer](../../internal/core/node/referral.go) the excess to each other. A former primary gets none for 10 s, so it wins the next election and repeated failovers move no client.
