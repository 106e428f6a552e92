# What the fixes after `3a6293b` cost

**Method.** Full-size `lockcell drill run rookline`, with 20 kills of the primary, on one 32-core machine. The commits ran alternately,
three times each. All six runs passed, with no failed operation and no lost session.

| Commit | p99 of all operations (ms) | p99 of the worst class (ms) | Cores of the cell | Median restart (ms) |
|---|---|---|---|---|
| `3a6293b` | 10.9, 10.3, 10.9 | 13.5, 12.7, 13.0 | 3.43, 3.39, 3.35 | 269, 235, 339 |
| `688caae` | 9.5, 9.6, 9.6 | 11.4, 11.8, 11.7 | 3.41, 3.46, 3.40 | 365, 337, 246 |

**Result.** This load shows no cost, although a read of a file now takes two lookups. No change aimed at the lower p99, and its cause was not traced.

Full-size `reconnect-storm` ran in the same way at `d8cf46b`, and passed with no session in jeopardy. Its p99 was 76, 78 and 71 ms, against
106, 83 and 92. The cell used 4.01-4.07 cores, against 3.79-3.85, which is 6% more.

Full-size `shard-fleet` ran in the same way. A planned move's p99 is the time without service. The cell used 1-17% more CPU, not traced to a fix.

| Scenario | Commit | Passed | p99 of a planned move (ms) | Longest move after a crash (s) | Cores of the cell |
|---|---|---|---|---|---|
| `deployment` | `3a6293b` | 3 of 3 | 20, 21, 19 | 12.1 | 4.69, 4.62, 4.35 |
| | `8e39a77` | 3 of 3 | 24, 21, 62 | 12.1 | 4.80, 4.77, 4.83 |
| | `3a6293b`, again | 3 of 3 | 26, 20, 20 | 12.2 | 4.93, 4.74, 4.63 |
| | `8175ca3` | 3 of 3 | 20, 20, 22 | 12.2 | 5.11, 4.95, 4.80 |
| `misbehavior` | `3a6293b` | 2 of 3 | 30,441, 8,258, 39,027 | 77.9 | 4.09, 3.90, 3.91 |
| | `8e39a77` | 3 of 3 | 3,076, 3,043, 3,090 | 12.2 | 4.34, 4.22, 4.56 |
| | `3a6293b`, again | 0 of 3 | 18,350, 50,627, 15,335 | 89.8 | 4.04, 3.87, 4.05 |
| | `5e34fff` | 3 of 3 | 3,045, 3,054, 3,045 | 10.3 | 4.33, 4.33, 4.38 |
| `placement` | `3a6293b` | 3 of 3 | 29, 21, 25 | | 4.14, 3.90, 3.87 |
| | `dd60deb` | 3 of 3 | 27, 28, 22 | | 4.21, 4.14, 4.18 |

Full-size `majority-loss` passed three of three runs at `8293eb9`, as did `3a6293b`. Every waiting worker was served 2.1-2.6 s after the cell's return, against 2.1-2.4 s.
At `47c5d3c`, **the first of three runs failed for both commits**: 173 healthy sessions were lost, and 27 with `3a6293b`. In those two runs the generator's lag had a p99
of 6.7 and 4.9 s, against 2.5-3.1 s in the others, and the cell used 1.2 and 2.4 of about 26 busy cores. That points to the load generator; it is not proven.
Five more runs of each at `5cb33d3`, to diagnose it, all passed. The generator used 18-21 cores, and saturated the machine at its peak in nine of them.

`rookline` ran again at `72fb83b`, and all six runs passed. The p99 was 11.3, 10.0 and 11.0 ms, against 15.2, 10.5 and 9.9. The cell used 3.83, 3.70 and 3.71 cores,
against 3.55, 3.38 and 3.40, which is 9% more. That was not traced to a fix.
At `a82cca1`, all six runs passed with a p99 of 10.0, 9.6 and 9.5 ms against 12.2, 9.4 and 11.2, and 7% more CPU.
At `b5f41f7` they passed with 11.0, 10.8 and 11.3 ms against 11.0, 9.5 and 9.9, and 9% more CPU. The longest takeover was 12.0 s against 12.1.
`reconnect-storm` ran again at `c45ce9d`, with no session in jeopardy. Its p99 was 68, 78 and 61 ms against 87, 85 and 78, with 6% more CPU.
