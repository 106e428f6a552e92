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
because any one of them wakes the thread. The Go client and `clock.Now` have this change too, so it also helps applications.

The cost is that the monitor thread, which also preempts goroutines, sleeps until the next timer or the application's next system call. The timer of a
lease renewal is such a timer, so renewals are not delayed.

**What is left** is flat. A fifth is the kernel's TCP code, an eighth the two wake-ups of each operation, and no function of ours exceeds 1%.
Each operation uses another worker, whose connection, TLS state and stacks are no longer in any cache. Starting several operations in one wake-up
would be cheaper, but its delay would be part of every measured latency.

**Memory** is a third live heap, a fifth goroutine stacks, and otherwise garbage. The live heap has no large part: TLS buffers, three contexts for each
session, and maps. A lower `GOGC` would cut the garbage, at the price of more collections.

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
