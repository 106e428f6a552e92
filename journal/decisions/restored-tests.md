# Restoring weakened tests

**Problem.** Five commits had relaxed tests, mostly after a failure, instead of changing the system.

| Test | Relaxed to | Now |
|---|---|---|
| Direct lookups in the state | 9 rounds, and every eighth truncation | 20 rounds, and every truncation. The two tests took 0.9 s |
| A small write behind queued reads | Two round trips | One. Reads leave room for one small write in the client's window |
| Requests wait only for a majority's syncs | No reordering | Reordering. Seed 33 failed, and 300 seeds pass with the change below |
| A takeover behind a packet limit | 16 s | 14 s |
| The gateway tests and the ext4 images | tmpfs | The real disk |
| `member` commands and `confirm-disks` | Repeated after certain errors | One attempt. Two tests wait with `check-stop`, as an operator does |

**Reordered appends.** A backup rejected an append that had overtaken its predecessor. The primary then sends more only after an
acknowledgement, which waits for that backup's disk. Sending the rejection earlier would not change that. The backup now holds such an
append for about a heartbeat interval.

**The takeover.** The first guess was the extension of the leases. The trace of the failing seed has none: the queued frames of the
paused primary arrived for 1.4 s, and the backups kept following it while the lease clock was stopped. Seeds 1 to 8 pass since the
clients' dials have one budget, but other changes came with that one, and nothing bounds this delay.

## Continuous integration

The tests of real processes ran beside the linters, the models and the simulation, which had a low priority. They now run after those,
and the packages that saturate a machine run alone. `go test ./...` still runs last, and takes the earlier results from the test cache,
so no list can omit a package.

Some tolerance remains: `celltest.CompleteChange`, the repetition of a transfer that an election undid, and raw watches that resume.

## Reports without an explanation

| Report | What was tried |
|---|---|
| Two silent exits of the poller's tests with `-race` | None in 40 runs of the package at `1753e31`, or in over 600 of the three tests that change `GOMAXPROCS` |
| One failure of `TestLogIsReclaimedOnDisksThatAnotherProgramHasFilled/ext4` | The package passed on the real disk of a busy machine |
| Closing a session with 1 KiB paths takes 13 s, formerly 7 s | The guess was a lost wake-up for the next slice of work, but that timer had only moved |
| The worst call beside readers of a large lock takes 73-142 ms, formerly 23-36 | The figures come from separate series, not from alternating runs. They were not measured again |

After the later changes to client pacing, seed 3 of `TestFlowControl/paused` exceeds the 14 s takeover bound. That was traced later, as [known-1](../bugs/known-1-takeover-behind-a-packet-limit.md).
