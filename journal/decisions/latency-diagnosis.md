# Naming what is slow

## Problem

Three backups stalled repeatedly, the median write took 75 ms, and `status` said only that the cell was healthy.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What is timed | Batches, and one entry at a time for the commit | Timestamps in each request, which cost CPU in proportion to the load |
| How a process sees its own stall | The lateness of a randomized timer, ten times a second | The lateness of the node loop. A backup's next timer is a silence timeout away, so it misses every shorter stall |
| When a link is slow | 20 ms beyond the best round trip to that member | An absolute limit, which would warn forever on a cell with 80 ms links. The cost is that a new primary has no baseline for a link that was already slow |
| When to report | Three slow seconds of the last ten | A percentile, which one failover or catch-up exceeds |
| Severity | A warning | Degraded. Its exit code would stop a rolling restart on a machine that is merely busy |

A second is slow by the share of its samples or by the share of its time. The first alone misses one sync of 400 ms among hundreds of fast
ones. The second alone misses a nearly idle cell whose every sync takes 70 ms.
