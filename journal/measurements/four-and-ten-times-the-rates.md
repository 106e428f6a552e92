# Four and ten times the rates on separate machines

[Performance](earlier-releases.md#beside-release-1753e31) has the runs of `17a4956`. Both headline loads miss their 100 ms, for different reasons.

**Four times the rates.** Under kills, two replicas alternate as the primary and serve nobody. The other three machines are saturated,
also between the kills: [one-loop-one-timer](../decisions/one-loop-one-timer.md) has their profile. Two earlier commits had 211 and 294 ms on the same machines, once
each, against 310-396 ms. The generators' lag also rose meanwhile, so we do not know whether the client's new pacing or the hosts made the difference.

**Ten times the rates, with ten gateway-only members: the run failed.** It had eight kills, and ten 8-core generators, which lagged by 30 ms at p99.
1.4 of 4.8 million operations did not finish. No session was lost or in jeopardy, and the checker reported no violation.

| Observation | Value |
|---|---|
| Discovery, from the voters' addresses | 1,843-1,951 descriptors on each gateway, and at most 142 on a voter |
| Election | 12 ms at the median |
| First commit of a new primary | 325 ms at the median; 9 ms at four times the rates without gateways |
| Restart of a replica | 5.4 s at the median |
| CPU | At most 1.4 cores for a member; the sampled machines were about half idle |
| Median latency | Reads 17 s, writes 5 s, lock operations 2 s |

CPU is thus not the limit. The likely one, not yet confirmed, is the primary's link. It sends every entry 14 times, on the order of 100 MB a
second, and voters get no priority. A gateway that then lags relays its reads to the primary, whose replies use the same link. That would explain why reads are
slowest. The next experiments are a run without faults, the log forwarded to gateways by backups, and no relayed reads while the primary's link is full.

**Power loss.** All five replicas lost power three times, under 1,500 dispatch workers, 20 counters and 400 overwrites of 32 KiB a second,
with 16 MB of retained log. The checker passed P1-P6 on 420,029 operations, none failed, and no replica set its data aside.
