# Attributing elections and lost writes

**Problem.** Two reports were untrue. After a degraded link had healed and the primary was killed, the election's cause was "link": the
report took the first fault of the old primary's term. After all disks were rolled back under the `counter` task, P1 passed beside the lost
writes: a read that missed a write counted only against P3, and the next increment overwrote the file before the final audit.

## Elections

| Option | Result |
|---|---|
| The last fault of the term | Blames a pause that ended minutes earlier for a spontaneous election |
| A fault that was in effect after the successor's last heartbeat | Misses a pause or partition of a majority: the withheld heartbeats arrive after the repair |
| The same, with 500 ms for such heartbeats, and faults that must depose a primary first | Chosen |

Those late heartbeats also made the outage of a long partition seem to start at its repair. It now starts at the fault.

## Lost writes

Failing P1 for every stale read would be untrue in the other direction. A write counts as lost if a read of a *later* revision lacks it and no
later reply shows it again. A write that is lost and then overwritten unread leaves no record at all. So if any violation follows a disk fault,
P1 and P8 are inconclusive unless they are proved violated.
