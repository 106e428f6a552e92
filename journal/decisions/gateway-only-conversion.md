# Gateway-only members become subscribers by themselves

**Problem.** The gateway-only members of `65b3af6` are Raft learners, started without `--role`. After the upgrade they should follow the
[tree](gateway-tree.md), with unchanged command lines and without a snapshot. Such a process must also learn its role again after the loss
of its disk, and scripts call `member add --gateway-only`, `remove`, `replace` and `check-stop` for it.

| Option | Result |
|---|---|
| Remove the member, and let it register like any gateway | Nothing tells an emptied process what to be. `member remove` and `replace` would need a second implementation on the registry, whose entries expire |
| Each learner converts once its own state has format 6 | All members reopen their states at the same instant, and an empty one has no state |
| The member stays in the membership without a Raft ID, and the primary sets `is_subscriber` | Chosen. The operator's commands are unchanged |

**The steps.** A primary with state format 6 removes one learner's Raft ID and sets the flag, in one configuration change. It then sends that
membership to the member, which saves a new identity and opens its data directory again. That one write is the whole conversion, so a crash
only repeats it. The subscriber trusts the log up to the stored commit index, and its first append replaces the uncommitted entries atomically.
The next member follows when this one is ready, or after 5 s. An empty process adopts the cell as before, and then takes the same step.

**The primary probes these members twice a second.** The registry would have shown a killed member as caught up for seconds, and a script that
restarts members in turn waits for exactly that word in `member list`. The probe also names the address to which it was sent. A process
that `member replace` has displaced gets none, and stops serving. Comparing addresses alone was not enough, because a member's own `--peers`
can spell its address differently.

**A removed member stays a subscriber** that takes no entries and serves nothing. The first plan returned it to Raft with its data. But a
subscriber stores a configuration late, so the Raft node would have read its old flag and converted again. Only an addition as a voter sets the data aside.

**A surviving member still prevents a new cell.** A learner's status told empty voters that their volumes may merely be missing, and told
a restore the old generation. A subscriber sends no status, so its subscription now carries both facts.

## What the tests found

- A subscriber that has just started refuses requests until it has measured its lag, which failed about 10 ms of HTTP requests in each
  conversion. A former learner now counts as caught up, and its requests wait.
- Seed 187: a member knew an old membership in which the only current voter was gateway-only, and waited forever. A learner is found by the
  primary's heartbeats. The primary now sends its membership to a member that reports an older version.

`TestConversionSeeds` starts a cell of format 5 with learners, and permits the upgrade at a random time during the faults. No learner code
could be deleted, because a cell needs all of it while its upgrade is pending.
