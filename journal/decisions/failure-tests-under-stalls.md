# Failure tests under stalls

## Problem

Full runs of the checks failed in a different test each time. A stall of 200 ms starts an election, and the tests of
`test/failure` assumed in many steps that only their own faults do.

## Method

Each step was read for what an election, a stall or a slow fsync does to it. The test binaries then ran beside a script
that stopped a random replica, or the test itself, for 0.2 to 2.5 s, on 8 cores with a load average of 60 to 170.
Reading found more: most of these windows last milliseconds, and the script hit only the first row.

| Assumption | Reproduced | Correction |
|---|---|---|
| A member command succeeds at its first attempt | By the script | `celltest.RequireMemberCommand`, which only one test file had |
| A raw or HTTP watch outlasts every election. The gateway ends it after a second without a primary | By pausing two replicas | The test resumes the watch after that error only |
| A replica in the test process can listen again at once. A child of a parallel test holds its listeners until its exec | Beside a loop that starts processes | `servertest.Replica.Stop` waits until the ports refuse connections |
| `WaitForPrimary` and a later `WaitForBackups` return different replicas | No | `WaitForRoles` |
| `/readyz`, the primary's metrics and the sum of all connection counts hold at one attempt | No | The test waits for them |
| `confirm-disks` sees a majority | No | It is repeated after that refusal only |
| A read finds a damaged record. A lagging replica relays it instead | No | Reads, which must all be correct, continue until the replica logs the finding |
| No election follows the stop of the replica that is made to diverge | No | `stopBackupWithinTerm` |
| The killed primary is still the primary | No | A restart of all replicas forces the later term |
| The log with a retention of one byte still has the entries that `RequireEqualStates` replays | No | The replicas first restart with the default retention |
| A replica at its connection limit answers a status request | No | The test reads its metrics |
| A refusal for disk space has a known outcome | No | The test writes until one has |
| A log line is written when its event is visible | No | `WaitForLogMessage`, and a selection of lines by time |
| No fsync takes a second, after which a primary resigns | No | The gateway tests and the ext4 images use tmpfs |
| `rm -r` of a full cell takes under a minute | Once, under load alone | The timeout applies to each request |

## Not explained

`TestLogIsReclaimedOnDisksThatAnotherProgramHasFilled/ext4` failed once, and its output is lost. It passed 20 repetitions.
The guess was a backup that a slow disk had pushed into a snapshot, which leaves no log to reclaim. Freezing its file system
did cause the snapshot, but 13 MiB of segments remained and the test passed six times. The test now ensures that every
replica has a flushed log, which it had only assumed.

## What remains

The gateway tests fail if a replica stalls for 3 s or their healthy session is in jeopardy. Both are requirements on the
product that a sufficiently overloaded machine also violates. Two stops in quick succession caused the first once.
