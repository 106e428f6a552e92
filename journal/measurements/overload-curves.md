# Throughput and latency against the offered load

**Method.** Five voters and the generator shared two cores of a busy machine, with TLS. Beside 501 idle workers and 100 operations a second of bystanders, 1,500 workers overwrote
files of 1 KiB for 5 s at each rate, in ascending order:

```
do overwrite 1500 rate=RATE duration=5000 size=1024 keys=501 drain=30000
```

The throughput is the number of those writes divided by the time until their backlog had ended, to 200 ms. The p99 is that of all writes, from their intended times.
In an overload it must grow with the backlog: at twice the capacity, the last write waits for 5 s. `65b3af6` ran with a client that behaves as its own.

Each cell is *writes a second; p99 in ms*, from one run. A second row is a second run. The generator's lag was 43-4,010 ms at p99 over a whole run, which includes the start of its workers, so small differences mean nothing.

| CPU: `slownode all 12 period=10`, one processor | 1,200 offered | 2,400 | 4,800 | 7,200 | Second copies |
|---|---|---|---|---|---|
| Now | 1,106; 259 | 2,162; 452 | 4,137; 1,464 | 4,075; 4,518 | 1,014 |
| `65b3af6` | 1,145; 264 | 1,905; 1,666 | 2,549; 6,832 | 3,264; 7,897 | 37,681 |

| Links: `limitlink all bytes=4500000` | 420 offered | 840 | 1,680 | 2,520 | Second copies |
|---|---|---|---|---|---|
| Now | 420; 161 | 747; 799 | 796; 6,582 | 804; 11,452 | 1,274 |
| | 411; 100 | 794; 172 | 765; 6,865 | 807; 11,387 | 1,270 |
| `65b3af6` | 384; 94 | 658; 1,652 | 545; 12,698 | 529; 21,627 | 15,596 |

| Packets: `limitlink all packets=6000` | 650 offered | 1,300 | 2,600 | 3,900 | Second copies |
|---|---|---|---|---|---|
| Now | 631; 310 | 1,192; 368 | 1,353; 5,759 | 1,214; 11,600 | 2,625 |
| | 641; 78 | 1,206; 666 | 1,207; 6,619 | 1,242; 11,321 | 973 |
| `65b3af6` | 665; 50 | 1,222; 222 | 941; 11,289 | 1,184; 13,804 | 15,855 |

| Disks: `limitdisk all bytes=4500000` | 800 offered | 1,600 | 3,200 | 4,800 | Second copies |
|---|---|---|---|---|---|
| Now | 715; 414 | 1,491; 698 | 2,191; 2,175 | 1,555; 10,543 | 1,294 |
| | 763; 278 | 790; 4,698 | 1,482; 5,915 | 1,403; 12,386 | 1,601 |
| `65b3af6` | 753; 210 | 1,528; 249 | 1,390; 7,467 | 1,791; 9,855 | 24,147 |
| | 754; 229 | 1,464; 287 | 2,742; 666 | 1,721; 10,469 | 11,290 |

No run lost a session, put one in jeopardy or failed an operation. An earlier run of `65b3af6` on links, with steps of 6 s and a generator that other tests starved, lost 775 sessions.

- **With the same clients at every rate, the CPU's curve is flat** above its capacity, which the last step exceeds only 1.7 times. The [loss in `overload`](../decisions/write-backlog.md#where-the-cpu-went) comes with its further clients.
- **A limited disk is no faster than in `65b3af6`, and often slower.** The file history now also stores each replaced content. One flush or one new log segment takes such a disk for seconds, so a step depends on whether it contains one.
- **The primary role moved once in three of the four runs on links and packets.** In the two that we examined, the load was just at the capacity. The primary's link was then full while its queue still drained at times, so another voter looked faster.
  `65b3af6` never moves the role for speed. It had one election in its CPU run.
