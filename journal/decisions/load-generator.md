# The load generator

## Problem

The drill must offer 20,500 operations a second from 6,000 independent clients, keep doing so while the cell is down, and
add almost nothing to latencies whose target is 5 ms. The same code must drive etcd and ZooKeeper.

## Waking up on time

Latency counts from the intended time, so the generator's own lateness is charged to the system. `BenchmarkSchedulingLag`,
one arrival every 370 us, three runs each on a shared and busy 8-core VM:

| Timer | Median lag | p99 lag |
|---|---|---|
| `time.Sleep` | 564, 568, 576 us | 3.7, 2.7, 3.4 ms |
| timerfd in the network poller (chosen) | 52, 56, 50 us | 3.2, 2.3, 2.3 ms |

An idle Go runtime waits in `epoll_wait`, whose timeout is in milliseconds. `nanosleep` was not tried: it blocks a thread
with the operation that it has just started still in that thread's run queue.

One scheduler for each task and process draws all arrivals and hands each to a reused goroutine. At full size with TLS on
two worker machines, the lag was 0.11 ms at the median and 0.85 ms at p99 (1.5 ms with the primary killed every 3 s), and the
class rates were within 1.1% of the reference. The workers used 6.7 cores for it.

The cost of an operation falls as the rate of a process rises: with 300 TLS clients, 0.51-0.67 cores at 2,400 operations a
second, and 1.2 cores at 20,000. We take the difference to be thread wake-ups; it was not profiled. `GOMAXPROCS=1` cut the
first figure to 0.40-0.49 cores, but the p99 lag was 0.9-22 ms against 1.1-4.5 ms, so it is not set. At 20,000 a
second that single process lagged by 0.9-2.1 s at p99, with a load average of 29-50 on the 8 cores. Its limit on an idle
machine has not been measured.

A later profile of 375 clients at 6,400 operations a second confirmed the wake-ups: system calls on sockets took a quarter of the CPU, the Go
scheduler another quarter, and allocation 4%. Fewer threads for each process did not help. At 10,000 operations a second, three runs each on a busy
8-core VM:

| Processes × threads | Cores | p99 lag in ms |
|---|---|---|
| 1 × 8 (kept) | 1.95, 2.19, 1.47 | 9.3, 0.6, 9.8 |
| 4 × 2 | 2.60, 2.45, 2.55 | 0.6, 0.9, 0.6 |
| 8 × 1 | 2.47, 2.38, 2.34 | 0.6, 0.7, 0.6 |
| 8 × 1 with `GOGC=400` | 2.32, 1.83, 2.47 | 0.5, 4.7, 0.7 |

The cheap runs are those that lagged, because a late scheduler starts several operations in one wake-up. Doing that on purpose would add its delay
to every measured latency.

## Where calls are recorded

| Option | Result |
|---|---|
| In the task, from return values | Works for every system, but misses discarded hedge replies, renewals, and releases and cancellations that the client completes in the background |
| In the client's observer | Sees every message, but exists only for lockcell, and its times leave out the client library |

Both are used. The task writes one timing record for each operation, the same for all systems; lockcell's driver writes
the calls. That costs a second record for each operation.

A reply of `SESSION_EXPIRED` to one copy of a hedged mutation does not prove that the other copy had no effect, so such a
mutation is recorded as in doubt.

## What a contended acquire costs

Timing it until the grant measures the holder's hold time. Timing it until it is queued leaves the handoff unmeasured, and
a system could be arbitrarily slow there. Timing both as two operations changes the operation count. It counts once, with
the longer of the two intervals that depend on the system.

## Wrong guesses

- `lock` and `counter` first kept every iteration that came due while the worker waited for a paused holder, and only
  shifted its start time. The backlog then drained serially: a drill with a 4 s lease showed a lock p99 of 1,092 ms against
  160 ms for writes, and one `join` took 36 s. A queued worker now skips iterations.
- The HTTP driver first measured a lease from the first attempt of a renewal, as the Go client must. An HTTP renewal is never
  deduplicated, so each attempt counts from its own send time. With that mistake, 1 s attempt timeouts and a 4 s lease, an
  overloaded machine put 101 healthy sessions in jeopardy.

## Choices that keep runs comparable

- An overwrite draws a new size. With fixed sizes, one seed in 500 would make the most popular file (7% of the accesses)
  larger than 10 KiB.
- With uniformly random crashes, the owner and the standby of some shard would both crash within one lease in about half of
  the one-minute runs, and that takeover takes up to two leases. Scheduled crashes therefore hit only one side of each pair.
