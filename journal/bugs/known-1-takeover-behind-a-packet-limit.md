# A takeover behind a packet limit took over 14 s

**Found by** the list of known bugs.

**Symptom.** Seed 3 of `TestFlowControl/paused` failed, and so did about one seed in six. CI ran only seed 1.

**Causes.** The lease clock stops while the cell does not serve, so every delay of a failover or a commit delays the takeover.

| Cause | In seed 3 | Fix | Test that fails on `3a6293b` |
|---|---|---|---|
| The fleet's handshakes had filled the primary's link. The failure detector remembered the late heartbeats with a half-life of 20 s, although the queue had drained | Silence timeouts of 0.95 and 0.80 s | The part of a gap that two round trips explain counts only while the round trip is that long. A stall is remembered as before | `TestGapsOfADrainedQueueDelayNoFailover` |
| Since `cda0970` the send interval fell within 3 s once no probe was late. But the pacing was why none was late, so the links filled again, and dropped the packets of elections and commits | No commit for 0.3 and 0.65 s | The interval falls only by 125 ms a second again | `TestSendIntervalFollowsOnlyAFullLink` |
| A lock wait and its grant waited for the send interval | Not reached before the bound | Both leave at once | `TestLockWaitDoesNotWaitForTheSendInterval`, `TestBatchOfRequestsIsAnsweredInOneWrite` |

The lease clock is unchanged. Each row below has the third fix, and leaves out seed 11 if it failed before the takeover.

| Change | Seeds | Over 14 s | Median and worst (s) | Decision |
|---|---|---|---|---|
| None | 23 | 5 | 13.44, 14.47 | |
| Limit the gap to that between two quorum rounds | 23 | 2 | 13.29, 14.47 | Too little gain |
| A half-life of 2.5 s | 24 | 0 | 12.81, 13.59 | It would also forget the stalls of a busy machine |
| Only the first fix | 47 | 4 | Worst 14.52 | |
| Only the second | 47 | 3 | 13.13, 14.41 | |
| **Both** | 47 | 0 | 12.44, 13.34 | Chosen. CI now runs eight seeds of every scenario |

A first version of the detector kept one peak with its round trip. A larger gap of a full link would have displaced a stall, and both would
have been forgotten. `TestStallsStillRaiseTheSilenceTimeoutAfterAQueueHasDrained` checks that a stall is kept. Counting the failover on the lease clock
was not built, because it takes that time from healthy sessions too. A scenario that required no drops at a steady 5,000 packets a second was
not kept: it had drops with and without the second fix.

**Cost.** The full links caused an additional election in 7 of 24 seeds, formerly 3. After a full link, the send interval needs up to 19 s
instead of 4 to reach 0, and the metrics report pacing for that long. A client with prompt replies does not wait for it.

**Seed 11.** The handshakes of the starting fleet caused an election, and some clients had no session after the 8 s that the scenario allows. The
election timeout held three round trips of the full links, 2.4 s, although they had drained. Voters without a primary now time the echoes of
a status from a majority. A sample below half of the last round trip replaces it, brings a deferred campaign forward, and starts the ranks again, so
that no two campaigns are overdue at once. A sample counts as at least one status interval, so round trips up to 100 ms and the allowance for slow
disks are unaffected. `TestRoundTripOfADrainedQueueDelaysNoElection` fails without that, and `TestElectionOnSlowLinksOrDisksTakesOneTerm`
checks that it adds no term. Of seeds 9-24, only 11 failed before; seeds 1-24 pass now.

**What remains.** The real runs with takeovers of 19-21 s were not repeated.
