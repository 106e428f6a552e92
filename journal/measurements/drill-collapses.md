# The collapses of `65b3af6` on one machine

## Question

`65b3af6` collapsed in several ways on many machines. Work on the causes needs each collapse on one machine, in a minute, from a drill.

## Method

Every run had `--server-binary` of `65b3af6`, TLS, and workers with the client of this tree, whose pacing and hedging were still those of `65b3af6`.
The runs had 12 cores of a busy 32-core machine, and each figure is one run. The generator's lag is given where it exceeded 10 ms at p99: such a run shows
the kind of a collapse, but its figures are too high. Latency is the p99 of the worst class.

```
lockcell drill run SCRIPT --server-binary lockcell-65b3af6 --set NAME=VALUE...
```

The first table uses this script:

```
set workers 6000
set load 1
set fault kill choices=none,kill
set faults 8
set packets 0
set bytes 0
set slow 0
set tls true
set serve.gomaxprocs 4

startnodes 5
preloadfiles 50000
spawn dispatch ${workers} load=${load} warmup=5000
wait 5000
starttimer faults
if ${packets} != 0
  limitlink all packets=${packets}
endif
if ${bytes} != 0
  limitlink all bytes=${bytes}
endif
if ${slow} != 0
  slownode gateway ${slow}
endif
repeat ${faults} interval=3000
  if ${fault} == kill
    stopnode primary
    wait 1000
    revivenode
  endif
endrepeat
stoptimer faults
heal
```

## Collapses

| Collapse | Earlier result | Variables | Result on one machine |
|---|---|---|---|
| The reference load from 240 machines, with kills | 1,695 ms | `packets=18000` | **2,118, 17,596 and 1,987 ms**. In the first run the median was 14 ms, and the slowest 1% of the reads spent 2,180 of 2,317 ms in the client's pacing. Lag 33-73 ms |
| | | `packets=1000000`, as the control | 253 and 361 ms. Lag 111 and 119 ms |
| | | `packets=14000`; `packets=12500` | 22 and 25 s, without recovery until `heal`. 11,883 and 39,551 sessions were in jeopardy. Lag 382 and 310 ms |
| Links a fifth slower than the log needs | 26 s, three elections, nearly every session in jeopardy | `gateways=6 bytes=3000000 workers=600 load=5 fault=none` | **25 s**, three elections, and 3,994 sessions in jeopardy. Throughput fell from 10,250 to 1,865 a second |
| One of four gateways stops for 70 of every 100 ms | 80 ms, against 8 | `gateways=4 slow=30 workers=3000 fault=none faults=5` | **94 ms**, against 21 without `slow` |
| Three times the rates through ten gateways, on links of 400 Mbit/s | Does not finish | `gateways=10 bytes=50000000 load=3 faults=5` | **Does not finish** in 110 s, and loses 11,345 sessions. The 12 cores were saturated first, so this run does not show that the links cause it |

An earlier experiment with `tbf` had its cliff between 14,000 and 12,500 packets a second. Here it is above 18,000, although the busiest replicas send only 12,000 on average.
`tbf` counted a large segment once, before it was split, and made the sender wait. The shaper counts packets of 1,500 bytes and drops them, as a switch does.
The busy machine probably contributed too. These causes were not separated.

## The drills of scale

| Drill and variables | Earlier result | Result on one machine |
|---|---|---|
| `regions faults=6 files=50000 warmup=5000` | 602 ms, with an outage of 110 ms and a backlog of 667 | **722 ms**, with 112 and 805. Lag 90 ms |
| `regions fault=none faults=5 files=50000 warmup=5000` | 204 ms | **189 ms**. Lag 23 ms |
| `packet-loss fault=none faults=5 files=50000` | 123 ms | **126 ms** |
| `packet-loss faults=6 files=50000` | 314 ms | 76 and 55 ms, so **not repeated**. The machines had a round trip of 2-4 ms and shared hosts, and the namespaces have neither. The cause was not isolated |
| `slow-member duration=8000 files=50000` | 195 ms beside a backup that lost half its CPU | **74 ms**, against 22 before the fault |
| `overload duration=5000`, with `resource=cpu`, `link` and `disk` | Throughput fell to a sixth, with 60,000 workers | 59%, 63% and 74% of the peak. No session was in jeopardy |
| `large-writes duration=8000` | 2,070 ms for small writes | **977 ms**. Lag 58 ms |
| `mass-expiry` | 17 s | **18.9 s**, and 72 ms for the bystanders |
| `shard-migration workers=150 gateways=0`, on 2 cores | 65 minutes at full size, by calculation | 1,000 moves in 12.7 s. At that rate, full size takes **70 minutes** |
| `zone-loss workers=6000 files=50000` | Not run | Passed, with 81 ms. Shards had owners after at most 12.1 s |
| `large-fleet workers=6000 faults=5 files=200000` | Not run at this size | Passed, with 23 ms |
| `gateway-join workers=6000 files=200000` | Not run | Passed, in 3.1 s and with 29 ms |
| `fleet-start workers=6000 observation=6000` | Not run at this size | Passed. The start took 4.7 s |

The drills of the large fleet pass at 6% of their size, and were not run at their full size.

`mass-expiry` also violates P5, because the checker allows a lease and 4 s for a takeover. The checker has the same bound for shards, and it is
tighter than the 20 and 30 s that `zone-loss` expects.

## Not repeated here

| Case | Reason |
|---|---|
| Four to ten times the rates | Three times the rates saturated the 12 cores, so a higher load would measure only that |
| 60,000 workers | It needs no condition, only the whole machine. [large-fleet-generator](../decisions/large-fleet-generator.md) covers it |
| A million shards beside 20 routers; 250,000 watches; a cold page cache | They were measured on one machine already, with separate programs. The drill has no task for routers or for many watches, and no step that empties the page cache |
