# Keeping COMMAND inside its lock

## Problem

`lockcell lock -- COMMAND` must end COMMAND before the lease ends, also when `lockcell` itself gets SIGKILL or SIGSTOP and
can do nothing.

## Options

| Option | Why not |
|---|---|
| A parent-death signal | Reaches only the direct child, not what a shell script starts, and does nothing on SIGSTOP |
| A watchdog that leads COMMAND's process group and calls `kill(0, SIGKILL)` | COMMAND is then no group leader, so `timeout 60 job`, which calls `setpgid(0, 0)`, leaves the group |
| A watchdog beside COMMAND that is told its process ID | `lockcell` can die between the fork and the message |
| A cgroup or a PID namespace | Needs privileges or changes what COMMAND sees |
| **A supervisor that is COMMAND's parent** | Costs a second start of the binary |

## Choice

`lockcell` sends the supervisor absolute `CLOCK_BOOTTIME` deadlines every 50 ms. Silence leaves the last deadline in force,
and end of file is a deadline that has passed. Each failure has a test:

| Failure | What ends COMMAND |
|---|---|
| `lockcell` killed or stopped | The supervisor. As a subreaper it also finds descendants that left the group |
| Supervisor killed | `lockcell`, which knows the group |
| Both killed | The kernel: the supervisor holds both ends of a pipe whose I/O signal is SIGKILL and whose owner is the group |

A command in its own process group cannot read the terminal. Making it the foreground group at its start would take the
terminal from a pager in the same pipeline, so the supervisor does that only when the kernel stops COMMAND with SIGTTIN or
SIGTTOU.

After SIGTERM at a deadline the exit code is 9 even if COMMAND exits with 0, since it may have done only part of its work.

`lock -- true` took 50 ms and `get` 18 ms (mean of 20, three local replicas, 8 cores at a load average near 100).

## Mistake

`--lease 0` selected the cell's default lease but made the interval between SIGTERM and SIGKILL zero. The flag is now
validated.
