# Failures that were seen once

None of them left its output. All attempts but the first ran on a shared 8-core machine with a load average of about 50.

| Failure | Attempt | Outcome |
|---|---|---|
| A paused replica of the Python test `test_counter_and_watch_are_exact_during_failovers` ended without any output, at about the time of its resumption | 48 runs, 24 at a time, on 32 cores | Not reproduced that way. The cause was [a bug of `lock`](lock-hangs-up-a-stopped-process.md), which another test ran at that time |
| `TestVoterLimitsAGatewayCertificateUnderTheNameOfAVoter` got no replies | Its dial was delayed by 0, 300 and 450 ms | Reproduced at 450 ms, in three of three runs. The transport discards the queue of a peer that has no connection at its third tick, here after 400 ms. The test now resends, as the members do |
| `TestRestoredCellReissuesNoSequencerAndRejectsEarlierState` with slow syncs | `strace` delayed every sync by 0.1, 0.4 and 1.2 s | Reproduced at 1.2 s, before the restore. The client keeps 32 of the test's 1,000 concurrent calls in flight, so the last ones reach their 60 s deadline unsent, and are correctly reported as not executed. The test is unchanged |
| A `cpu-limit` run with `cpu=40` | One run each with `cpu=40`, with that on `3a6293b`, and with the default of 125 | With 40% of the CPU that they use without faults, the replicas lost 1,626 sessions, and those of `3a6293b` 1,223. That is the known overload. The default passed. The earlier run had lost no session, so its check may have been P6, which both runs violated |
| Silent exits of the poller's tests with `-race` | 400 runs of the remaining test that changes `GOMAXPROCS`, and 48 s of a program that only changes it during collections | Not reproduced |
| `TestLogIsReclaimedOnDisksThatAnotherProgramHasFilled/ext4` | 25 runs | Not reproduced |
| [100,000 connections](../measurements/hundred-thousand-connections.md) | The test was read. Its full size was not run, because it needs the whole machine | Its first check fails for one session in jeopardy, which fits the recorded stall and election. Not proven |
| [The heap in `soak`](../measurements/soak-heap-growth.md) | One full run at `e99b5b1`, with the failing seed and a load average of 8 to 42 | Not reproduced. The heap grew by 19% and resident memory by 5%, within the limits |
