# Power loss, slow disks and clock steps on five machines

A cell installed as in `docs/operations.md` (without systemd) served 3,000 dispatch workers and 20 fenced counters through
`drill run --existing-cell`. The faults came from outside; a power loss drops the writes that were not synced.

| Run | Faults | Result |
|---|---|---|
| 1 | Power loss on the primary; on the primary and a backup; a 2:3 partition; a one-way cut of the primary; its disk at 20 operations a second; its wall clock stepped by +60 and -62 minutes | P5 failed: 13 takeovers took up to 23.8 s |
| 2 | The same, after the fix | Passed: 1.17 million operations, longest takeover 12.2 s |
| 3 | Power loss on all five, for 8 s | No write or session lost, but the checker reported the clients' jeopardy, since it knew of no outage |
| 4 | The same, after the checker took outages from the history. One machine was also lost for good | Passed |

**The bug of run 1.** The primary measured an outage by the time since it last *applied* an entry. With a slow disk the
backups commit and serve without it, so it saw an outage that did not exist and extended all leases. It now counts
commits. It also kept its role for 8 s, because the stall timeout grows with the measured write time; a primary that lags
with slow writes now transfers its role if a quorum of backups keeps up. The simulator had slow disks, but none of its
checks caught this; it now has a script for each half.

The operator's procedures ran on the same machines: a destroyed machine was reinstalled and rejoined by itself, the CA
and all certificates were replaced while a lock was held, and a 185 MB backup was saved (2.9 s), verified and restored.
