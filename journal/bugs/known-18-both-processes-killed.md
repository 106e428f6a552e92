# known-18: descendants outlived `lock` if it and its supervisor were both killed

**Found by:** the list of known bugs.

**Symptom:** All but 400 descendants kept running, and so did those that started after the last listing.

**Cause:** The kernel kills only the owners of the supervisor's pipes. It had at most 400, each for one listed process.

**Fix, in part:** The descriptor limit now bounds their number. Each process group that a descendant leads has one too, which
covers its later members.

**Still open:** a process that started after the last listing, in the caller's process group or in a new one. With both of our
processes dead only the kernel can act, and these are the means that we know it to have:

| Means | Why it does not close the gap |
|---|---|
| A parent-death signal | `fork` clears it |
| An I/O signal or a hangup to the caller's group | Also kills the calling script and the rest of its pipeline |
| The same, with COMMAND in its own group | [Breaks terminals](../decisions/lock-command-supervisor.md), and `setsid` leaves it |
| `PTRACE_O_EXITKILL`, or a seccomp notification for each `fork` | Disables `sudo`; the former also debuggers and a nested `lock` |
| The death of a PID namespace's first process | Needs privileges or a user namespace, and changes the IDs that COMMAND sees |
| A cgroup | Needs delegation, and a surviving process that writes `cgroup.kill`. A service manager is one, so a systemd unit has no gap |

The same applies to the processes in the caller's group beyond half of the descriptor limit: an open file has one owner, so each process
needs its own. The limit is the hard one, which systemd sets to 524,288.

**Test:** `TestManyDescendantsDieWithBothProcesses` and `TestUnlistedProcessInAGroupOfTheCommandDiesWithBothProcesses`.
`TestUnlistedProcessInTheGroupOfTheCallerDiesWithBothProcesses` and `TestDescendantsBeyondTheDescriptorLimitDieWithBothProcesses` are
expected failures.
