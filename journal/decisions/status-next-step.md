# The first line of the status

**Problem.** `status` listed problems in the order of its endpoints, below a table, and several diagnoses were wrong.

| State | Cause of the wrong advice | Change |
|---|---|---|
| Three of five disks are wiped | An empty replica learns the cell ID from its peers, and counted as a voter that answers | A replica reports the members that run under an unknown Raft ID |
| An empty replica has a new address | The replies go to its old address, so it blamed its peers | The primary reports the address from which that member sends |
| One disk is old, and one machine has rebooted | Each replica advised from its own disk, and `confirm-disks` stopped at the old one | The advice follows from all electors, and the command continues |
| `init` with a replica down | The replica held the request beyond the command's timeout | The command waits by itself, and names the silent peers |
| Shards during the grant delay | Unowned shards have their usual advice | No shard condition is reported during the delay |

The first fix of `init` only improved the message of the timeout. Its test then showed that the held request formed the cell after the
command had failed, so that the next `init` failed too.

Problems now have ranks, with causes before symptoms, and the first is printed above the table. A separate list of remedies was
rejected, because every condition's message already has one.

`--grant-delay 0` still gives the longest lease and lock-delay that the backup file knows. Honoring 0 could let two clients hold one
lock, so `restore` says what applies instead.
