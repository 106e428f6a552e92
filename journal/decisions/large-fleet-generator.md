# A load generator for 100,000 workers

## Problem

The large fleet has 100,000 workers, 200,000 sessions and 10,000,000 files. At `65b3af6` the generator needed 170 µs of CPU for each operation on one
machine and over 200 µs on another. A fleet of 60,000 workers never finished starting on one 32-core machine, where dials were the largest part of a profile.
Workers must keep their own connections, and the load and its timing rules must not change.

## Where the CPU went

`perf` on 3,000 workers at 10,250 operations a second, in four processes on four cores. The rows overlap.

| Part | Share |
|---|---|
| Context switches (`finish_task_switch`), which are expensive in a virtual machine | 31% |
| `futex`: waking and parking the runtime's threads | 23% |
| The runtime's monitor thread (`sysmon`) | 13% |
| Writing the request, with its delivery over loopback | 10% |
| Reading, decrypting and decoding the response | 11% |
| The client's logic (`clientcore`), with the recording of the history | 10% |
| Allocation | 4% |

A worker process is idle between operations, so it pays for waking threads, and hardly for the work.

## Changes

Each row adds one change to the row above. The runs of the four versions alternated, on a 32-core AMD EPYC virtual machine whose load average
was 46-73, against five replicas of `65b3af6` with TLS.

| Version | CPU for each operation (µs) | Anonymous memory for each worker (kB) |
|---|---|---|
| `65b3af6` | 248, 231, 202 | 168, 169, 168 |
| One thread for each process, and one process for each core | 192, 190, 166 | 165, 165, 167 |
| System calls that do not wake the monitor thread | 156, 129, 132 | 169, 179, 159 |
| No second read buffer under TLS | 149, 130, 124 | 155, 158, 159 |

**One thread.** With idle threads to spare, every goroutine that becomes runnable wakes one, which finds nothing and parks again. An operation has three
such hand-offs. The runner now starts a process for every 64 clients, up to one for each core, and divides the cores among them.
[The earlier trial](load-generator.md) compared one process with eight, so it mixed this gain with the loss of batching in a busy process.

**The monitor thread** sleeps while a process is idle. The first `syscall.Syscall` wakes it, and it then polls every 20 µs to see whether that call blocks.
The calls in question never block: `read` and `write` on nonblocking sockets, the scheduler's `timerfd`, and
`clock_gettime`, which `golang.org/x/sys/unix` announces as blocking. They now use `RawSyscall`, and still wait in the runtime's poller. They were changed together,
because any one of them wakes the thread. The Go client and `clock.Now` have this change too, so it also helps applications. In `BenchmarkOperations`
with one goroutine, a `Get` took 114, 147 and 126 µs of the client's CPU before, and 82, 106 and 85 µs after. A `Put` took 202, 270 and 247 against 177, 187 and 232.

The cost is that the monitor thread, which also preempts goroutines, sleeps until the next timer or the application's next system call. The timer of a
lease renewal is such a timer, so renewals are not delayed.

**What is left** is flat. A fifth is the kernel's TCP code, an eighth the two wake-ups of each operation, and no function of ours exceeds 1%.
Each operation uses another worker, whose connection, TLS state and stacks are no longer in any cache. Starting several operations in one wake-up
would be cheaper, but its delay would be part of every measured latency.

**Memory** is a third live heap, a fifth goroutine stacks, and otherwise garbage. The live heap has no large part: TLS buffers, three contexts for each
session, and maps.

## The wrong guess: one thread is free

The first runs showed a higher generator lag with one thread, which we blamed on the busy machine. With the workers at real-time priority it remained.
A collection of 1,000 workers' heap takes about 100 ms of CPU, and two thirds of that were assists: every goroutine that allocates meanwhile must first scan
a part of the heap, on the only thread. That delay counts as latency of the cell. An unused allocation (a *ballast*) makes collections rare.
The runs below alternated, with 750 workers and 2,560 operations a second in each process, and lasted 21 s.

| Version | Generator lag at p99 (ms) | Memory for each worker (kB) |
|---|---|---|
| `65b3af6` | 3.8, 1.7 | 182-188 |
| One thread | 2.9, 7.6, 11.0, 14.8, 6.4, 2.2 | 163-171 |
| With a ballast of 32 MiB | 1.8, 7.2 | 197-203 |
| 64 MiB | 4.0, 4.0, 0.8, 2.4 | 235-238 |
| **128 MiB (chosen)** | 0.7, 0.4, 0.8, 0.9, 0.5, 0.4 | 298-302 |

In the two rounds with both, `65b3af6` took 282 and 292 µs for each operation, and the chosen version 146 and 128.

**So the generator needs more memory than before, not less:** about 160 kB for each worker, and up to 128 MiB for each process. Lag decides whether a run counts,
and memory does not: 100,000 workers have more than ten times their need on machines with 4 GiB for each core. `GOGC=400` would have the same effect, but would also
multiply the heap of the 150,000 operations that a process holds during a collapse.

## On many machines

On the machines of [the baseline runs](../measurements/baseline-at-scale.md), whose kernels also run a tunnel, ten 8-core generators sent 205,000 operations a second with 22.5 cores,
or 110 µs each. Sixteen ran 75,000 workers at 77,000 operations a second with 22.3 cores, and 100,000 at 101,000 with 21.5.

The limit there is the link, not the CPU. With 6,250 workers on each machine, one to three of the sixteen dropped up to 35,000 packets a second when the load began.
Its clients then retry and dial, which keeps the link full. With 4,700 workers that spoiled one run of two, and 4-core machines failed with 3,600. The two runs with 3,100 were not affected.
**Give such a machine at most 3,000 workers, and look at `drops_per_second` of each worker machine.** We have no valid run of 100,000 workers yet, and none that combines them with 10,000,000 files.

## What would have stopped the large fleet

| Suspect | Finding |
|---|---|
| Ephemeral ports | **A real cliff.** Linux tries all 14,116 even ports before an odd one. Dials to one address took 45-104 µs up to 12,000 connections, and 1,754, 2,169 and 1,868 µs from 15,000 to 18,000. With the socket option `IP_LOCAL_PORT_RANGE` they took 63, 72 and 72 µs there. 60,000 workers on one machine hold 15,000 connections to each of eight gateways |
| Descriptors | A process could have 4,000 clients, and so only five descriptors for each, although a client keeps the connections that it opens during an outage. The bound is now 1,000 clients |
| The set-up | Each process set up 128 workers at once, so 160 processes would have had 20,000 in flight. All processes together now have at most 2,048. `burst start` is the step that starts a fleet at once |
| The final audit | One process had 90 s to list the files and locks of all tasks. The timeout now applies to each page |
| 10,000,000 files | No obstacle. On two cores, with one replica, the preload took 209 s and the audit under 30 s |
| The history and the checker | No obstacle. That run, with 200,000 sessions, had 24 million records in 446 MB. The check took 22 s on two cores, and under 1 GB |
| A run that never ends | `--script-timeout` already wrote a report, but counted 2% of the operations that it cut off as failed. They are now unfinished |
