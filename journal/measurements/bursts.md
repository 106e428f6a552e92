# Bursts of a whole fleet

**Problem.** All measurements used Poisson arrivals. A real fleet also acts at once: after a deployment, a network failure or a change that every worker
watches. Other users of the cell should keep a p99 of 50 ms meanwhile, and every client should be served within 3 s after an outage.

## Method

- The unrelated clients, the *bystanders*, have their own process. In the fleet's processes the generator itself lags by about 200 ms at p99.
- A timer lasts only as long as its burst. Over the whole run, the bystanders' p99 was 42 to 55 ms and hid every miss below.
- A recovery ends with each worker's *first* result. The time to work off the backlog depends on the length of the outage, and `backlog_drain` has it.

## First results

`lockcell drill run bursts --set rounds=1` with 6,000 workers and 40,000 sessions, on a 32-core AMD EPYC VM. Each replica was bound to four cores, the fleet
to ten and the bystanders to two. The ranges cover three runs of the replicas of `1753e31`. A short burst has only 30 to 80 operations of bystanders, so its
p99 is their maximum.

| Burst | Duration in ms | p99 of the bystanders in ms |
|---|---|---|
| `read` | 59-78 | 18-32 |
| `watch` | 80-110 | 24-41 |
| `contend` | 129-157 | 35-50 |
| `reconnect` | 1,102-1,240 | 19-34 |
| `start` | 1,051-1,254 | 18-22 |
| `acquire` | 121-165 | **46-76** |
| `stop` | 524-557 | **79-110** |
| `write` | 156-353 | **116-252** |

The handshakes were no problem, because their rate is limited. The misses are all bursts of mutations. The likely cause: credit is for each
connection, and each of 6,000 connections has only a few requests, so all are admitted and a bystander's write waits behind them. A gateway has since
been given a share for each principal, and the bystanders a principal of their own.

## With the shares

One run with `rounds=3` had the replicas and the fleet on the same twelve cores, and a disk that other tests kept half busy. The bystanders' p99 was 61 ms for `read`, 62 for `acquire`, 70 for `watch`, 74 for `contend`,
78 for `write`, 101 for `reconnect`, 105 for `start` and 134 for `stop`. Bursts of mutations are thus no longer worse than the others, but none met 50 ms. Each replica used under one core, while 5.6 threads on average waited for one,
so the run cannot show whether a cell with its own cores would.
