# Keeping COMMAND inside its lock

## Problem

`lockcell lock -- COMMAND` must end COMMAND and everything that it started before the lock moves, also when `lockcell`
itself gets SIGKILL or SIGSTOP and can do nothing. On a terminal it should behave as flock(1) does.

## The first design, and why it failed

COMMAND ran in its own process group, which was the unit that got killed. That had two faults with one cause:

- A descendant can leave the group. With `sh -c 'timeout 5 JOB; true'` and SIGTERM, the shell exited, the lock moved, and
  JOB ran beside the next holder for 4 s. We had assumed that such a process was a daemon that COMMAND meant to start.
- A background group cannot use the terminal. We moved it to the foreground when the kernel stopped it with SIGTTIN, but
  `openssl passwd` handles that signal: its prompt failed, and the shell executed the password. `top` and a nested `lock` hung.

## Options

| Option | Why not |
|---|---|
| A parent-death signal | Reaches only the direct child, and does nothing on SIGSTOP |
| An own group that is in the foreground from the start | Takes the terminal from a pager in the same pipeline, and Ctrl-C from the calling script |
| A cgroup or a PID namespace | Needs privileges or changes what COMMAND sees |
| ptrace with `PTRACE_O_EXITKILL` | Exact, but disables `sudo`, debuggers and a nested `lock` |
| **A subreaper that is COMMAND's parent, with COMMAND in the caller's group** | Costs a second start of the binary |

## Choice

`lockcell` sends the supervisor absolute `CLOCK_BOOTTIME` deadlines every 50 ms. Silence leaves the last deadline in force,
and end of file is a deadline that has passed. The supervisor finds descendants in `/proc`. That listing can miss one, so
the release does not depend on it: the supervisor reports only when `wait4` says that it has no child.

| Failure | What ends the descendants |
|---|---|
| `lockcell` or its whole group is killed or stopped | The supervisor, which has its own session |
| The supervisor is killed | `lockcell`, which is a subreaper too |
| The supervisor is stopped | `lockcell` resumes it with each deadline |
| Both are killed | The kernel: for each descendant, the supervisor holds a pipe whose I/O signal is SIGKILL. This misses a grandchild younger than 100 ms. The first design covered exactly its group here, and no other process |

**Processes that remain after COMMAND.** flock(1) returns at once and lets them keep the lock through the inherited
descriptor. We could wait for them instead, but then one forgotten `ssh-agent` blocks a job on every machine. SIGKILL at once
loses the output of `> >(tee log)` and leaves a nested lock held for its lease. They get 1 s, then SIGTERM, and 2 s more.

**Signals.** In one group, Ctrl-C reaches both `lockcell` and COMMAND, and a forwarded copy would be the second SIGINT that
makes many programs skip their cleanup. Go does not expose `si_code`, which would not identify `killpg` anyway. Not
forwarding SIGINT in the foreground would drop `kill -INT`, and still double a SIGTERM to the group. So `lockcell` keeps a
`cat` with blocked signals in the group, and reads its pending mask. We first made that a child of the supervisor; it never
started, because `setpgid` cannot cross sessions. The test for single delivery found that.

**The supervisor's session.** With only a group of its own, it would keep the caller's group from being orphaned, and Ctrl-Z
under `ssh -t host lockcell lock ...` would stop a job that no shell can resume.

**Ctrl-Z** stops the renewals too. Renewing from the supervisor would let a stopped job hold a lock indefinitely, as
flock(1) does; we kept the rule that a stopped holder counts as crashed.

After SIGTERM at a deadline the exit code is 9 even if COMMAND exits with 0, since it may have done only part of its work.

## Comparison with flock(1)

We typed the same input into two tmux panes: `top`, `openssl passwd`, a nested lock with Ctrl-Z and `fg`, Ctrl-C in a loop,
a pager, a background reader, an interactive shell, SIGPIPE, an extra descriptor, `nohup` and a PID namespace. The screens
differed in three cases. If COMMAND handles Ctrl-C, flock dies and leaves it running, while `lock` returns its status. Bash
prints no "Quit" after Ctrl-\\, although the status is 131 in both. And `lock` waits for a process substitution.

## Mistake

`--lease 0` selected the cell's default lease but made the interval between SIGTERM and SIGKILL zero. The flag is now
validated.

## A restricted /proc

The first version took an unreadable `/proc/PID/stat` for an exit, and assumed that `/proc` numbers processes as system calls do.
Under `unshare --pid --fork`, or with `hidepid` and a COMMAND that has a file capability, it therefore signalled nobody, and
COMMAND ran beside the next holder.

| Option | Result |
|---|---|
| Refuse to start in both cases | Safe, but `ProtectProc=invisible` is ordinary hardening of a systemd unit |
| Also kill COMMAND by the ID that `fork` returned | Misses its descendants |
| **Translate IDs through `NSpid`, and believe a parent's `children` file** | Chosen |

A `children` file lists hidden children, and a process can always read its own. Killing a hidden parent makes its children the
supervisor's, so repeated SIGKILL reaches every generation. Only where that file is missing, or its IDs cannot be translated,
does the command refuse to start.
