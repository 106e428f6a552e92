# The baseline

The tag `baseline` is commit `75e7b1cb39c880fb44ce2d02bb8518e9cd7ed794`, the first on which the full-size `rookline.drill`
passed for every fault. It has a 10 ms heartbeat, a 50 ms master lease, a 150 ms silence timeout, the Raft log in Pebble
and no crash hint.

One run each, with TLS, 20 faults, five 4-core virtual machines and two or three 8-core generators. The data was on a loop
device, on which a synced append took 1.0-1.2 ms; the last table repeats three rows on the disk that later runs used.

| Fault | p99 of the worst class (ms) | Median outage (ms) | Cell cores | Peak replica memory (MB) |
|---|---|---|---|---|
| none | 69 | | 6.4 | 752 |
| term | 328 | 16 | 6.0 | 842 |
| kill | 184 | 71 | 5.9 | 830 |
| silent | 609 | 172 | 5.7 | 845 |
| partition | 224 | 171 | 6.0 | 743 |
| pause | 1,040 | 278 | 4.7 | 973 |

**What failed before it.** With pauses the cell collapsed and lost 1,434 sessions, and 20 partitions caused up to 29
elections. The first guess, that a replica was elected while it still lagged, was true but not the cause: with that fixed
it collapsed sooner. A warning for stalls of the consensus goroutine then showed the primary busy for 250-600 ms after each
heal. The returning replica answered hundreds of queued heartbeats, and the Raft library answered each reply with 1 MiB of log.

## Against `b681bf7`

Three alternating runs each, with TLS, 6,000 workers, 200,000 files and 10 faults. The last row ran on one 32-core machine,
with 3,000 workers and 100,000 files.

| Fault | p99, baseline (ms) | p99 after | Median outage, baseline (ms) | Outage after |
|---|---|---|---|---|
| none | 36, 29, 27 | 33, 34, 26 | | |
| kill | 188, 167, 142 | 78, 48, 37 | 87, 72, 90 | 21, 17, 14 |
| silent | 255, 310, 404 | 123, 95, 113 | 181, 180, 168 | 83, 76, 80 |
| kill, one machine | 43, 32, 28 | 7.2, 7.7, 6.8 | 52, 51, 49 | 12, 13, 12 |

Without faults the latency did not improve, and the cell's CPU fell from 6.2-6.5 to 5.5-5.7 cores.

## Against `2a418a5`

The same load, alternating, with one pair on each of three groups of machines.

| Fault | p99, baseline (ms) | p99 after | Median outage, baseline (ms) | Outage after |
|---|---|---|---|---|
| none | 29, 110, 32 | 33, 35, 30 | | |
| kill | 143, 166, 114 | 40, 131, 38 | 90, 76, 63 | 17, 18, 17 |
| silent | 303, 239, 268 | 116, 128, 138 | 174, 180, 168 | 81, 87, 85 |
