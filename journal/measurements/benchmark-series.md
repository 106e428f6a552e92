# Two benchmark series

**Problem.** The comparison ran twice on different machines, at `3c9dff7` and then at `2a418a5`. The manual printed both, so
most quantities had two figures.

**Decision.** The [manual](../../docs/performance.md) keeps the later figure, even where it is worse. It uses the earlier series
where only that ran a stable peer. The other figures are below, by the same method: the p99 of the worst
class in milliseconds, with the median of three runs in bold. `bench/results` has the runs of the comparison.

## 750 workers

| Fault of the primary | Commit | lockcell | Ratio to the best peer |
|---|---|---|---|
| None | `3c9dff7` | 23, **27**, 30 | 1.59 |
| SIGTERM | `3c9dff7` | 16, **24**, 42 | 0.16 |
| Killed | `3c9dff7` | 18, **29**, 31 | 0.13 |
| Partitioned | `3c9dff7` | 64, **99**, 133 | 0.42 |
| Silent | `2a418a5` | 59, **60**, 70 | etcd was unstable: 253, **2,333**, 7,152 |
| Paused | `2a418a5` | 42, **45**, 56 | |

## The reference load at `3c9dff7`

| System | Fault | p99 |
|---|---|---|
| Echo server | None | 10, **140**, 192 |
| lockcell | None | 32, **35**, 60 |
| lockcell | None, for ten minutes | 34 |
| lockcell | SIGTERM | 96, **129**, 185 |
| lockcell | Killed | 98, **122**, 145 |
| lockcell | Silent | 221, **244**, 313 |
| lockcell | Partitioned | 141, **143**, 170 |
| lockcell | Paused | 145, **225**, 573 |
| lockcell with 10,000,000 files, as in [Sizing](../../docs/operations/sizing.md) | Killed | 61, **78**, 124 |

Without faults the cell used 5.3-5.8 cores and the echo server 1.7-1.9. Replicas peaked at 665-744 MB.

In one run of the sizing series at 10 times the rates, two takeovers took up to 17 s, which violates the checker's bound for P5.

## Peak writes

| Machines | Commit | lockcell, writes a second | Ratio to tuned etcd |
|---|---|---|---|
| A | `3c9dff7` | 3,434, **6,815**, 38,964 | 0.6 |
| B | `d790048` | 33,607, **39,826**, 47,594 | 4.0 |

`2a418a5` reached a ratio of 1.0 on A and 4.0 on B, so the result follows the machines and not the commit.

Its peak reads, with no peer in that series, were 201,227, **239,827** and 261,682 a second.
