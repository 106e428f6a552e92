# The log across regions

**Problem.** The drill `regions` had a p99 of 80 ms without faults under BBR, and 34 ms under CUBIC. Under kills, CUBIC was the slower one. The target without faults is 55 ms.

All runs had five voters in network namespaces on 12 cores, with an MTU of 1,500, BBR as the machine's default, and `tcp_slow_start_after_idle=1`. Each figure is the worst class's p99 of one run.

## Without faults

| Version, with 3,000 workers | p99 | The primary |
|---|---|---|
| Before | 142 ms, and 177 | Stayed in the second region |
| The send window follows a longer round trip | 78 ms | Moved to the clients, but only after the warm-up |
| Also, CUBIC on distant connections that carry writes | **40 ms** | Started beside the clients |

**The send window kept the least round trip forever.** The drill adds its delays after the members have connected, as a change of route would. The window of the distant voter then allowed 25 ms of data for
a path of 70 ms. That backup lagged, which the primary takes for a full link of its own, and it delayed its transfer by a minute. The least round trip now expires after 2 s in which the connection's own queue was empty once.

**We had blamed BBR's probe of the round trip**, which comes every 10 s. The delays came about 1.5 times a second, which is the rate of the writes of 10-256 KiB. BBR paces a connection at about its recent rate,
so such a write delays the entries behind it for several round trips. CUBIC sends it at once.

A connection keeps BBR until it has carried commands or entries. Until then, BBR keeps the window open that the [padding](primary-placement.md#a-new-primarys-congestion-windows) has opened for the next failover, while CUBIC
closes the window of an idle connection by default. A process without privileges may not be allowed CUBIC, and then selects Reno.

The first send window of a connection was 128 KiB at any distance. Four of those overflowed the queue of a slow link when a load grew gradually, and one seed of `write backlog of a fleet` then failed.
It is now 64 KiB, plus 32 KiB for each 4 ms of the round trip. In 16 seeds of that scenario, the backups lost their primary 5 times instead of 14.

## Elections

An election waited 17 ms for the voter of the third region, whose status needs 70 ms. An [earlier attempt](primary-placement.md#what-went-wrong) to skip that wait had tripled the simulated p99 under kills.
The cause was in the simulator: its crash hints crossed regions without delay, and so overtook the primary's last appends. Two candidates then saw outdated logs, and split the vote.
With a hint that follows the data, the skip lowered the median election from 59 to 43 ms on real processes.

After a silent failure, the voters of the other region lack the last entries, and rejected the new primary's first append. Their statuses already say where their logs end, so the primary now starts there.
That lowered the median first commit from 58 to 29 ms.

A primary in the third region left it before the clients had connected, and so for the second region half of the time. The backoff then delayed the next transfer by 34 s. It no longer applies after a transfer that has halved the latency.

## Results

| `regions`, without a master lease | Before | Now | Target |
|---|---|---|---|
| No faults, 3,000 workers | 142, 177 | 40 | 55 |
| 12 kills, 4,000 workers | 160 with only the changes without faults | 144; 141 with BBR throughout | 150 |
| A silent primary | 294 and 318, with 12 faults and 4,000 workers | 213, with 20 faults and 3,000 workers | 250 |

The first silent failure takes 180 ms to detect instead of 60, so short runs have a higher p99. Six runs on six cores each, two at a time, were void: their generators lagged by 19-72 ms.

With a master lease of 50 ms, 1,000-1,500 workers and six cores, the p99 was 51 ms without faults and 221 ms with a silent primary. Two runs with kills had 190 and 206 ms, but their generators lagged by 33 and 54 ms.
The median outage of one was 93 ms, against 72 without the lease. On six cores the run without faults and without a lease had 52 ms, after a transfer from the second region.

## On separate machines

With 6,000 workers on 4-core machines with steal, the first runs had 99 ms without faults, 297 under kills and 1,033 with a silent primary. Their timelines showed five causes.

| Symptom | Cause | Change |
|---|---|---|
| With a silent primary, the slowest writes spent 1,140 ms in retries | Writes that had waited for the election made the other near voter report a write backlog, so its clients delayed their hedges by a second | A write's wait before the election does not count |
| Both fault runs became slow once a voter beside the clients had won an election | The second region has just under twice the latency of the first, so any jitter made the near voter "much faster" | A voter with more clients gets no credit for up to half of the propagation. Steal can still elect it |
| Takeovers of 20 s | The dials of served clients [slowed the lease clock](../bugs/known-3-slow-lease-clock-during-failovers.md) | The primary refuses them |
| Without faults, the primary stayed in the second region for 40% of the run | A transfer for steal, before the delays began, had started the backoff of 34 s | The backoff ends once the propagation alone is twice the predecessor's latency |
| Without faults and with the primary beside the clients, the p99 was 145 ms even on idle machines | All clients used the other near voter, at 88,000 packets a second. The primary used 0.38 cores | Half of the clients prefer the primary if only two voters are near |

The first four changes were measured together, once on each of two groups of machines. They had 140 and 156 ms under kills, and 251 and 279 with a silent primary, without a violation. The second group's generators
lagged by 11-21 ms. On the first group the code before had 145 ms under kills, so those changes remove the bad mode, and do not speed up the good one.
The silent case is now set by its outage: 60 ms for the detection, 61 for the election and 48 for the first commit, and then two round trips for a write.

The last change ran on one busy machine, with 6,000 workers and three processors for each voter. The two near voters then used 1.2-1.3 cores each instead of 1.9 and 0.6, and their clients' median fell from 33 to 27-28 ms.
The writes' p99 was 63 and 116 ms against 115, but the generator lagged by 11, 32 and 13 ms, so those figures say little.

**Not changed.** The drill allows one transfer when its delays begin, and one when its workers connect. Without clients, a primary in the third region cannot tell the first region from the second.
We also considered a longer backoff after a transfer, because the role moved three times in one run of the large fleet. Those transfers were 3, 27 and 78 s into a preload of five minutes, and each left a machine
whose work took 2.0-3.2 times as long, for one with under half of its latency.
