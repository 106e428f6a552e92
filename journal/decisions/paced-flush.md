# A paced flush and a priority for the applier: both removed

**Problem.** At ten times the rates on separate machines, the slowest 1% of the requests waited longest for their gateway's applier. A timeline in steps of 100 ms showed a second cause.
About every 3.3 s the median of the whole fleet rose from 25 to 60-80 ms for a second, and its p99 from 55 to 200. That is the time in which the write buffer of 128 MiB fills.
All gateways apply the same log, so all of them flushed at once, and [a hedge](early-hedges.md) found no faster one.

We built three changes:

| Change | Rule |
|---|---|
| Priority | The applier's thread lowers its nice value by 10 while it runs. Its work is serial, whereas the sockets' work gets cheaper when it is batched |
| Pacing | The flush of a full buffer ends when the next buffer is 75% full, or sooner if something waits for it |
| Jitter | Each gateway flushes at a random size between two thirds of the threshold and all of it |

## Measurements

Each figure is the p99 of one run in ms. The figure in brackets is the mean steal of the ten gateways in cores, which explains more of the differences than the changes do.
The versions alternated on one group of machines.

| Load | None | Priority | Pacing | Jitter | Pacing and jitter | All three |
|---|---|---|---|---|---|---|
| Ten times, 200,000 files, 8 kills | 179 (0.17), 204 (0.22) | 189 (0.16), 154 (0.18) | | | | |
| The same, later | 178 (0.27), 123 (0.12) | | 199 (0.19), 90 (0.07) | 117 (0.12), 153 (0.21) | 190 (0.24), 153 (0.29) | 143 (0.23), 145 (0.20) |
| Ten times, full size, 20 kills | 157 (0.39), 139 (0.13), 175 (0.26) | | | | | 142 (0.17), 223 (0.18), 163 (0.18) |

The large fleet had 200,000 files, 8 kills and the jitter in every run. It had 98 and 74 without another change, 96 and 114 with the priority, and 228 and 114 with the pacing too.
In one run of `zone-loss`, the surviving gateways with the priority had a mean p99 of 660, and the others 748 with more steal.

The priority did what it should: the slowest reads waited 38-65 ms for apply instead of 60-111. They then waited that much longer in the network and the queues, because the machine had no more CPU.
The pacing removed the regular peaks, and raised the latency between them. It also delayed a voter's restart from about 700 to 900 ms, because more of the log had to be applied again.
With `GOMAXPROCS=6` the priority gave 174 and 210.

**Decision.** We had guessed that the order of the work sets the tail, but on these machines its amount does. The commit "Remove the paced flush and the applier's priority" removes both.
The jitter stays, because it is one line, and its runs were somewhat faster at a similar steal. Two runs do not prove a gain.
