# Reviews of changed tests

The first review covers the tests changed since `6bbbd85`. It was independent of the changes, and includes the last section of [test-corrections.md](test-corrections.md).
A verdict comes from reading unless it names a mutation of the product. The corrections in the last column had no second review.

## Weaker, and restored

| Test or check | What it no longer found | Correction |
|---|---|---|
| `maybeEndDispute` | It acted in every script, and in a seed whenever voters had not applied the disputed entry, whatever the cause. After 10 s of a 30 s timeout it repaired a cell that could elect no primary | It needs `hasOperator`, which one script sets, and a member that may need a snapshot |
| `confirmCurrentDisks` | After any data loss it also helped four intact voters of five | It acts only below that quorum, or during a membership change |
| Drill checker: a close with `removal_deferred` | The session's files, sequencers and new grants were accepted for ever | The session ends at the close's revision, and owns nothing for calls sent after the answer. `deferred_close_test.go` |
| `TestResumedPrimaryServesNoStaleReadAndGrantsNoLock` | The test was unchanged, but the default was. No test of real processes used the master lease | It runs with and without it |

## Weaker, and not fully restored

| Test | Loss | What covers it |
|---|---|---|
| The five gateway tests with `monitorElections` | A stall is logged only at its end, so a primary that stayed blocked passed. Every replica must now be ready. A peer link that is blocked for 3 s and recovers still passes | `TestClientsThatStopReadingCauseNoElection`, `-full-size` |
| The five of `membership_test.go` | A real process may need a second attempt | The scripts of `procedures_test.go` may not |
| `TestSeeds`, and scripts with the default timing | 51% of the seeds start with a master lease, formerly 79% | The five lease scripts set their own, and the simulation still finds every deliberate bug |

## As strict or stricter

| Test or check | Reason |
|---|---|
| `TestAnyMajorityServesAfterAPowerLoss` | Its promise was the fault: a bare majority can hold an old disk. All ten cases still need no operator after process crashes. After a power loss, four must ask for one and six must not |
| `TestVoterThatMissedAJointChangeVotes`, `TestIdleCellRemembersThatAChangeCommitted`, the two gateway-only scripts, `TestColdStartWaitDependsOnTheElectors` | The same cause. A confirmation is given only after the status has asked for it |
| `TestDelayedVoteDoesNotCountForALaterStart` | Fails without the comparison of nonces |
| `TestColdStartRefusesATermThatAPeerHadBefore` | Fails without the vote floor |
| `TestRestartedPrimaryIsNotReadyBeforeItHasAppliedItsAdmission` | Fails without its check |
| `TestDivergedPrimaryIsNotElectedAgain` | Fails without the resignation period |
| `TestDivergedWinnerOfAColdStartReplicatesItsLog` | Fails if the primary resigns before its first commit |
| `TestDivergedPrimaryDoesNotSpreadItsStateBySnapshot` | Fails if every snapshot counts as confirmed |
| `TestLastVoterLearnsFromTheRemovedOneThatTheChangeCommitted` | Only the way to find an index changed |
| `classifyVote` | Ends a run only with a second rollback and 2 s of silence, formerly 0.5 s |
| `classifySnapshot` | A disputed snapshot now fails the run. An undisputed one ends it even in a minority, because two equal states confirm each other |
| The simulation's model | Predicts every result and each expiry exactly. Its one new exemption is a grant that its own session cancelled |
| Spin | The checks of three voters now permit an absent one. Two old disks are new. Every remaining rule still has a check that requires it |
| `TestCorruptionStopsMachine` | One damaged record must now give the intact result; two still stop `Apply` |
| `TestPassedDeadlineKillsTheGroupOnlyWhileTheSupervisorExists` | The holder signals no group now. `TestNoDescendantOutlivesTheLock` has a stopped supervisor, and `TestProcessWithAReusedIDGetsNoSignal` the reused ID |
| `test_unknown_outcomes_leave_no_claim` | The cancellation can now precede the acquire, which then has no events. The second acquire only waits for the cancellation, and fails if a claim remains |
| The network tests and `TestMetricsFollowTheCell` on virtual time; `TestDivergedReplicaStopsAnsweringAndRejoins` | The same sizes and assertions with a silence timeout of 60 ms instead of 1.5 s |
| Drill checker: worker faults in P5, P6 and watches | Short faults no longer excuse a violation |
| Old disks in the audit and in `repair_test.go` | They remove the continuity record, so the rollback stays undetectable |
| The snapshot stream's tests | Only the cases of a removed protocol are gone |
| The storage fault tests and the checker's seeds | More operations, restarts and seeds |

## Faults in the new code

Each has a test that failed before its fix.

| Fault | Fix |
|---|---|
| A dispute outlived the rollback of the diverged peer. With a third replica that needed a snapshot, the cell stopped for ever (seed 130) | A peer that restarts without the disputed entry ends the dispute, as an empty one did |
| Overwriting a file with damaged metadata subtracted the wrong hash from the digest. After the documented repair, every scrub, backup and snapshot still failed | The record is first restored from the file's other one. Decoding in every `findHash` would have slowed all writes |
| Without an intact voter, locks, sessions and rules were read from records that `Open` had found damaged | Those reads fail. Failing `Open` would discard the last copy of the files |
| A damaged primary chose its successor by Raft ID, even one that applied nothing | It takes the least loaded, like every other transfer |
| About 900 closes that awaited their removal blocked a gateway's releases | Closes have their own lane. They can still delay each other |

A sole voter still decides mutations from a damaged lock, session or rule.

## Later changes, reviewed by reading

| Change | Verdict |
|---|---|
| The tests of the slice pacer | As strict |
| The audit | Stricter on outages, secrets and floors. `isRemovalTimely` sets no upper bound while another removal is in progress |
| `TestLogRetentionYieldsWhenTheDiskIsNearlyFull` | The assertions on the log are unchanged. The warning is required only at its new, lower threshold |

The steady clients of `test/limits` and `test/overload` were not reviewed.

## The audit's rule for a delayed removal (`7ff5101`)

The test was wrong, and `e4d6a50` was not. A sequencer is stale from the close of its session on, so the rejections were correct. The
manual allowed the later first step before the runs failed. The old rule reports 7 and 11 violations in the two histories, and the new
one none. Its bound of 16 is that of the manual, and its bound of 2 s is stricter than the manual.

It was not as strict as the manual allows. The audit required a stale sequencer only from the first step of the removal, which had
coincided with the close. It would have accepted a fenced write between the two, as
`TestCheckerRejectsAFencedWriteBeforeADelayedRemoval` showed. `checkEndedGrants` now rejects any use of a sequencer after the revision of
the close or of an earlier `stale_sequencer`. An HTTP close also needs `removal_deferred` if its only step came later. Both histories pass.

One rule is stricter than the product: an expired session also waits if its stored results bring it above 16 records, or if a large
session expired just before it. The audit sees neither, and could report a violation there.

The numbering of scrubs in the simulation (`7834708`) was compared with the server's `scrubState` by a second reader. They agree, and no check changed.

## The tests that replaced the shard coordinator's

A reader who had not written them compared `client/shards` with `6bbbd85`.

| Change | Result |
|---|---|
| The seven scenarios | They keep every count, time and request bound. Two crash a fixed worker in place of the coordinator. The groups have delays of 250 ms, because the defaults changed as the changelog says |
| The check of two owners skips a repeated call with the same context, worker and sequencer | As strict: that is one ownership |
| The property test of `balanceShards` | **Its successor was less strict**: it removes the maximum per worker before it checks the balance, and does not check that nothing moves afterwards. `TestRandomSizesAndLimitsEndInAStableBalance` restores both |
| `TestLargestAssignmentFitsInAFile` | The files no longer exist |

These tests compare the ends of contexts, as they always did. The audit now compares the returns of the handlers.

With batched releases, the table's test no longer expects one request for each move. It allows 10 requests besides the releases, as before,
and fewer releases than moves. The reviewer made that change, and nobody else has read it.

## The rewritten request path (since `b0cbaf6`)

This review was independent of the rewrite. It compared every deleted or changed test with its replacement, except those of
`client/shards`. A verdict comes from reading unless it says otherwise.

| Lost check | Correction |
|---|---|
| `TestPacedRequestLeavesBeforeItsDeadline` | The behavior was lost too: a call with a timeout below the send interval failed, and was sent afterwards. `TestRequestWaitsForTheSendIntervalOnlyHalfwayToItsDeadline` failed before the fix |
| `TestPacingKeepsASessionWithTheMinimumLeaseSafe` | `TestCongestionKeepsASessionWithTheMinimumLeaseSafe`, with refusals and the longest send interval |
| The bound of the events in memory, and a healthy watch beside 500 stalled ones | `TestHistoryRetainsOnlyTheNewestEventsThatFitItsLimit`, and a second client in `TestStalledWatchesAreBoundedAndLearnOfCompaction` |
| Every delivered watch batch fits a frame | In `requireEvents` |
| `TestReadsOfALargeLockRunAsListings`, `TestFirstBurstOfLargeReadsMovesToTheListings` | The first, on the pure gateway, where every burst is a first one |
| A partial frame that holds memory for seconds | `TestPartialFrameCannotExhaustTheMemoryForLong` |
| `TestLargeWatchBatchIsChargedWhileItIsSent` | `TestWatchBatchIsChargedWhileItIsSent` |
| The rejection of `tree_updates` with `locks`, and of a `max_hold_ms` below 10 | Two cases of `TestInvalidRequestNamesCause` |

| Weaker, because the design changed | What covers it |
|---|---|
| `TestCongestedCellGetsFewerPacketsThanRequests` required a third of the packets after late or refused replies | Latency no longer paces a client. `TestLateOrRefusedRepliesDoNotMultiplyPackets` bounds the extra packets, and `TestFlowControl` checks the goal: sessions survive a full link |
| `TestUnreadHTTPResponsesStayWithinTheBufferLimit` charged the body of any handler | The gateway charges the responses that it produces, before they exist: `TestStalledReadersStayWithinTheMemoryAndReleaseTheirCredit`. Metrics and static pages are not charged |
| `TestOnlyAnOvertakenRequestIsResent`, and the backoff of resends | A connection loses no single message. A reconnect resends at once, and `TestStalledLaneResendsWithTheSameRequestID` has an overtaken request |

| As strict | Reason |
|---|---|
| The other tests of pacing and of `BatchBoundary` | The client sends no boundaries. Latency must be normal at once after a fault, formerly after 10 s or 2 minutes |
| The other tests of the watch hub, of mirrors and of a lagging replica | Ported to the pure gateway, with a real state machine |
| `TestListingsRunInFewTasksAndInTurn` | It also requires fairness. The excess waits instead of being refused |
| `TestSlowReaderOfRelayedLargeFilesGetsRetryableErrors` | The same bound. Local reads must now all succeed: `TestLargeReadsWaitForTheirClientAndDelayNoWrite` |
| The mesh's tests | Each has a successor, all but one on virtual time. The memory accounts of connections are checked by the cleanup of every frontend test |
| The simulation | No check or required state was removed, and watches, lock waits and leaks of the gateway are new. `TestPrimaryWithASlowDiskHandsOver` restores the disk only after its assertion, and `TestDamagedPrimaryRepairsNoReplicaFromItsState` omits scrubs that could find the damage first |
| The state's reference model | It follows the new rule that a lock-delay ends by the clock, and adds that no acquire passes a waiter. No existing script changed |
| The tests of storage and of `test/` | Only names changed, and transcripts ignore `credit` |
| The task counts in `bf23186` | Both are still exact, and one lower because a lookup needs no task while the applier is idle. The checks of the responses and events are unchanged. Neither covers the task of lookups that meet a busy applier |
| The request count of `TestTableFollowsMovesWithoutReadsAndReloadsAfterAResizeOrRestore` in `b12e918` | It still allows 10 requests besides the releases, which are now counted and must be fewer than the moves. That implies the former upper bound. `requireBalance` and `requireTable` check that the moves occurred |

`e3fb5b7` is stricter than before: the connections test no longer counts a connection to the killed replica, and keeps its assertions and limits.

## Stalls, stored disputes and client pacing (since `d365690`)

The reviewer wrote none of these commits. A verdict comes from reading unless it names a new test.

| Fault in the product | Test that failed before the fix |
|---|---|
| After an outage or a compaction, a Python worker reused its closed watch, and read its grants in a loop without a pause. It still got its shards, so no test noticed | `test_worker_opens_a_new_watch_after_an_outage` |
| `--confirm-disputed-state` applied again when the process reopened its data after a storage failure, and so ended later disputes | `TestConfirmationByAnOperatorDoesNotApplyToALaterDispute` |

| Lost or missing check | Correction |
|---|---|
| `TestOnlyARecentNoticeDelaysTheNext` was also the only test of the 250 ms before an outage notice | `TestGatewayReportsOnlyAnOutageThatOutlastsAFailover` |
| Only the simulation stored disputes, with its own engine | `TestConfirmationByAPeerEndsAStoredDispute` |

| Weaker | What is lost, and what covers it |
|---|---|
| A denied or over-quota mutation is repeated while its outcome is unknown | A gateway that sometimes resends without a cause would pass. `TestSlowPrimaryGetsNoResend` covers that. The final answer must still be the refusal |
| Member changes and `confirm-disks` are repeated after specific errors | `procedures_test.go` in the simulation requires the result of a member change at its first attempt |
| Raw and HTTP watches resume after the gateway's outage error | An outage notice without an outage would pass there. Any other end fails |
| `--silence-timeout=5s`, or one replica, in tests of the CLI, HTTP and Python | The default timing. The failure tests keep it |
| `TestRepeatedKillsLeaveIdenticalStates` restarts all replicas before the comparison | Nothing of the stored states, which it compares. A replica gets one more occasion to repair itself |
| The takeover behind a packet limit may take 16 s, not 14 | The check is new in these commits, and its scenario has two failovers. The other two scenarios keep 14 s |
| The deliberate defect `pace-after-late-reply` now lasts, on every connection | It no longer shows that the scenario would catch brief pacing |
| Scripts catch eight deliberate defects instead of random seeds | CI no longer shows that the random schedules reach those defects. A safety check must still fail, not a step of the script |
| The simulated operator of five replicas also uses `--confirm-disputed-state` | The product now needs that step. A cell of three must still recover without it |
| A small write behind queued reads may take two round trips, not one | The product changed with the removal of `read_cost_bytes`. Renewals and releases still take one |
| A fifth of the storage loops with `-short` | The plain run keeps every iteration |
| CI fixes `RAPID_SEED` | CI no longer tries new inputs of the property tests. A plain `go test` still does |

| As strict | Reason |
|---|---|
| Reads of a damaged replica continue until it logs the damage | Every one must be correct |
| The waits for readiness, metrics, log lines and the audit's coverage | The same values are required, and the audit checks the longer history whole |
| The example's drill | The pause is forced, and the fenced run must now show the rejected booking |
| Chromium starts again if it loses its blank tab | No page of the product has been loaded by then |
| The longer leases and timeouts in the tests of `lock`, Python and the fencing defect | The order of the required events is the same |
| The preconditions of simulation scripts, and `classifySnapshot` by checksum | No assertion changed, and a state with a wrong checksum is still classified |
| The tests of the send interval, of HTTP refusal delays and of `read_cost_bytes` | They follow the new design, or went with their mechanism. `TestNewSkipsSilentEndpoints` is stricter |

`Client.Execute` is in no document of `6bbbd85`, and its comment reserved it for lockcell's own commands. A dispute that cannot be
stored stops the engine like any failed write, and the identity changes in no other way while an engine runs. `Drain` without a deadline
ends with the revocation, a refused leave or the lease.

## Tests of flow control and admission that had been relaxed

| Change | Now |
|---|---|
| `cda0970` runs the killed primaries at 17,000 packets a second, the lowest rate with a p99 of 100 ms | That scenario stays. "Kills on full links" adds 13,000, and requires no failed operation, no jeopardy and a takeover within 14 s. Eight seeds took 12.6-13.4 s. The p99 there is still about 2 s |
| `cda0970` took `IsPrimary` out of the test of the status push | It tests both changes. A role has four times as long, because its push is that much slower by design |
| `f080a60` no longer requires the refusal of excess handshakes | They wait in the kernel's queue by design. The refusal bounded their cost, which `TestExcessHandshakesStayInTheKernelQueue` now does |
| `2e625ba` let the test of the storage quota accept any other condition | It ignores only `slow_*`, which a busy machine causes |
| The recovery with little CPU could take 37 s instead of 24 | After a pause it is 24 s again. After a restart with TLS it stays 37 s, the end of the grace period |
| The lease extension lost its stall of 1.7 s | The case is back. It accepts an extension of up to 1.7 s, because the election may bring the outage above 2 s |
| The test of paced rounds no longer checked the primary | It counts the primary's rounds again, with two or three times the former limit, because the primary now answers its peers at once |

## The tests changed since `3a6293b`

The tester `auditor`, a model, wrote none of these changes, and read every changed line of existing tests up to `f967e96`. A verdict comes from reading unless it gives a measurement.

| Weaker | What is lost |
|---|---|
| `TestLoadBalancerThatSelectsPausedReplicasIsDialedAgain` | A long accept queue allowed 6 dials. It now takes 11, and allows 12. The bound of five open sockets is new |
| `TestRefusalsOnFullDisksBlockNoWithdrawalOrDelete` | It no longer runs while only acquires are refused. There, 9,006 results exceed its bound of 4,000, and its other assertions hold |
| `TestReclaimedLogOfAnUnconvertedDirectoryHasOnlySegments` (`4d5dbad`) | One freed segment suffices instead of half. The old bound was wrong in 1 of 200 runs, by rounding |
| `TestCommandThatReleasesItsShardsSurvivesAReplacedCell` | As strict for a restore, with and without the group. After a wipe, the worker had to get a shard and must now stay away, as the changelog says |
| `TestConnectionsWaitWhileTheGatewayIsBehind` | It follows the product's limit without TLS, which rose from 4 to 32 for each loop |
| Drill checker: isolated workers, aborted shard tasks | New exemptions for a worker that cannot reach the majority, and for the lifetimes of a group with one change |

That table and the next describe `f967e96`. [The last section](#the-relaxed-assertions-now) has their present state.

| The tests of flow control and admission that had been relaxed | Against `3a6293b` | Against the test before its relaxation |
|---|---|---|
| Killed primaries | Stricter | No p99 is required at 13,000 packets a second |
| Status push | Stricter | Weaker: a role has four times as long |
| Excess handshakes | Stricter | The rate is as strict. Prompt refusal went with the design |
| Storage quota | Stricter | As strict, except for `slow_*` |
| Recovery with little CPU | Stricter | As strict after a pause. Weaker after a restart: 37 s |
| Stall of 1.7 s | Stricter | Weaker: it accepts an extension |
| Paced rounds | Stricter | Weaker: two or three times the limit |

| As strict or stricter | Reason |
|---|---|
| State script `restore` | Still exact values, which follow the documented rounding to 2⁵² |
| State scripts `group_shard_settings`, `group_access` | The refusals contradicted DM17. `TestCostsThatLackDiskSpaceChangeNoOtherCost` keeps the atomicity, and `TestFullCellAcceptsCordonsPinsAndDisabledShards` the acceptance |
| `TestShardThatCrashesItsWorkersIsBlamed`, `...AvoidAWorkerThatHasBegunToHang` | The same workers, crashes and predicates. Both are still expected to fail |
| `TestDamagedValueIsCorruptAndLeavesTheOthersAvailable`, `TestDamageFoundByCompactionIsCorruption` | The stop was the bug. The damage must still be reported, and a scan may not skip it |
| The sole voter's tests | One lost record is now asserted, two are expected to fail. Damage found by a read moved to the test of a power loss |
| `TestOnlyRunningCopyDoesNotSpreadItsDivergence` | It passes only with a new retention of 1 MiB. The original case is kept, and still expected to fail |
| The simulator's link rules, flushes and models; `findRecordPath`; Spin's fence; the audit's `failed_precondition` | They follow the product, and each new result has a checked condition |
| Python's unknown outcomes | The old test stays. The new one has a default client, whose second call may be `UnavailableError` |
| Python's proxy refusal and grace period | The same assertions |
| The audit of `shards run`, the restricted `/proc`, external holders, `takeover.go`, `cpu-limit.drill`, damaged Pebble files, atomic imports, the rolling upgrade, the delayed transfer | Stricter. The restricted `/proc` has a lease of 12 s instead of 6, and now requires SIGTERM |
| Restored transcripts, the body budget, `dev` in a sandbox, `import`'s exit code, the parser's `revivenode` | Exact expectations of the new behavior |
| All others | Only signatures, fixtures or added cases |

| Expected failure removed since `4ff7b9f` | Assertion of the same case |
|---|---|
| commands-5, known-20 (relay), reports-1, consensus-4 (snapshot), clients-4 | Yes |
| load-balancer | Yes, with the looser bound above |
| groups-4 | Three bad shards instead of one. It also passed when run with one |
| damage-2 | In two tests: a refused mutation after a scrub and restart, and stored damage after a read |
| reports-9 | In the Go and Python clients, where the fix is |
| groups-5 | Narrower: one crash, with a rewritten status instead of a cell of format 4 |
| storage-3 (histories) | The test sets `DropsHistories` itself, and another tests the trigger |
| storage-5 | **No.** The same case is still unbounded. The bound holds only on exhausted disks, by refusals that ST10 excluded |

| Fix undone | Edit | Result; each test passes without the edit |
|---|---|---|
| guards-3 | One account for all clients | `TestLargeBodiesAreShedAtTheMemoryLimit` fails |
| guards-12 | The same | `TestScrapesOfOneClientRefuseNoOther` fails with 429 |
| guards-4 | One limit for all principals | `TestHealthChecksReleasesAndOtherPrincipalsBypassTheRequestLimit` fails |
| reports-5 | The gateway ignores the primary's format | `TestEmptyReplicaRelaysRequestsOfTheCellsFormat` fails |
| reports-8 | Reports never expire | `TestSilentMemberDelaysTheUpgrade` fails |
| operator-2, operator-3 | Each read is relayed, one at a time | `TestReadsThatAnEarlierPrimaryWouldMisreadAreNotRelayed` fails for each |
| operator-9 | No `addUpgradeCondition` | `TestRollingUpgradeFailsNoOperation/3a6293b` fails |

## Three scripts of the testers that assume the bug

They end with a harness error on a correct build. Each adapted copy shows its bug on `3a6293b`, and passes now.

| Script | Adaptation |
|---|---|
| cli-24 | It reads every line of `watch --count 1`, which now prints the whole revision |
| operator-7 | It kills the replica after `storage failed`, because no segment is renamed to `.dropped` any more |
| guards-8 | Its principal has no limit of 50 claims, and its groups have 999,000 shards, because quotas now refuse the original ones |

## The relaxed assertions now

The tester `examiner` read these changes, and found none less strict than before. The tests of the load balancer and of full disks are newer than `3a6293b`. The status push,
the recovery, the stall, the rounds and the killed primaries were relaxed before that release, so they are compared with their first versions.

| Restored | Assertion |
|---|---|
| `TestConnectionsWaitWhileTheGatewayIsBehind` | Exactly 4 connections for each loop with TLS, which no test had checked since the limits were split. Exactly 32 without. Neither follows the product's constant |
| Recovery with little CPU | 24 s after a restart too. Twelve seeds took 21-24 s |
| Stall of 1.7 s | `TestStallBelowTwoSecondsAfterACommitExtendsNoLease` accepts no extension, in 300 seeds. With its election, the stall takes 1.93 s. The case of an idle cell still accepts one, because its outage counts from an earlier commit |
| `TestReclaimedLogOfAnUnconvertedDirectoryHasOnlySegments` | Half of the segments |
| groups-4 | One bad shard, and three |
| Drill checker: a waiter that was isolated | Any isolation, however short, had exempted its takeover. The bound now starts again when the isolation ends. `TestIsolationOfAWaiterOnlyPostponesTheTakeoverBound` failed before |
| Drill checker: the session of an isolated worker | The exemption stays, because a correct cell expires such a session. `TestShortIsolationExcusesNoLostSession` limits it. An isolation also restarts the time for which a shard may be unowned |
| Drill checker: aborted shard tasks | No check was lost: a group with one change had no lifetimes in `3a6293b` either. Only the report's count of shards changed. `TestReportsTwoOwnersOfAShardOfAnAbortedGroup` is new |

The product no longer meets the following assertions. Each is an expected failure, and all but that of storage-3 have a bound of the present behavior.

| Former assertion | ID | Now | Reason |
|---|---|---|---|
| At most 6 dials behind a long accept queue | relaxed-bounds | 11 | A client cannot tell that queue from paused replicas behind a load balancer |
| 4 connections for each loop without TLS | relaxed-bounds | 32 | With 4, a reconnect storm put sessions in jeopardy |
| A worker follows a wiped cell | relaxed-bounds | It stays away until its restart | It cannot tell that cell from an unrelated one |
| A new primary's role reaches 2,000 clients in 1 s | relaxed-bounds | 3 s; the test had allowed 4 | A faster push filled the primary's link |
| The primary has under 90 rounds for a backup's paced reads | relaxed-bounds | Under 180; 109-126 were measured | It answers its peers at once |
| Under 4,000 results while acquires are refused | storage-3 | 9,006 | No delete or cancellation may be refused yet |
| A p99 of 100 ms under kills at 13,000 packets a second | known-4 | No failed operation and no jeopardy | The links are full |

Still weaker: the test of the storage quota ignores `slow_*`, which a busy machine causes, and that of groups-5 has one crash and a rewritten status.
The simulation allows a shard in its backoff up to 68 s without an owner, where `3a6293b` allowed 8.
