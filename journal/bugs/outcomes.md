# Outcomes of the listed limits, weakened tests and leads

These are sections F, G and H of the list of known bugs of `3a6293b`, as of `5e34fff`. The reviewer `comparer`, a model that made none of the changes,
compared them with the journal, the commits and the tests. The developers updated six rows afterwards. Every named test exists. **XF** marks an expected failure; each was run and showed its bug.
The other tests were run only where the row says so. *Impossible* means that the entry argues from two indistinguishable histories.

## Limits

| Item | Outcome | Evidence |
|---|---|---|
| known-13: the only copy spreads its divergence | Partly fixed. A forced flush still spreads it; two remedies were not built | [Entry](known-13-only-copy-spreads-divergence.md), `TestOnlyRunningCopyDoesNotSpreadItsDivergence`; XF `TestOnlyRunningCopyDoesNotSpreadAFlushedDivergence` |
| known-14: a sole voter decides on known damage | Fixed | [Entry](known-14-sole-voter-decides-on-known-damage.md), [damage-2](damage-2-restart-forgets-damage.md), `sole_voter_damage_test.go` |
| known-15: omitted watch events, changed locks and histories | Fixed for a changed record, and for a lost event | [Entry](known-15-reads-of-unverified-records.md), `damaged_reads_test.go` |
| known-15: an item whose records are all lost | Open, with no attempt. A hash tree would close it, and was not built | The same; XF `TestReadNoticesTheLossOfEveryRecordOfAnItem`, `TestSoleVoterDecidesNoMutationFromUndetectedDamage` |
| known-16: `import --atomic` | Fixed from state format 5. A very large import can now fail ([commands-4](commands-4-prune-beside-ephemeral-writes.md)) | [Entry](known-16-guards-were-not-atomic.md), `TestImportWithConcurrentWrite` |
| known-16: the guard of an empty `put` | Fixed from state format 5 | The same, `TestEmptyInputErasesNoConcurrentWrite` |
| known-17: two old disks lose a write | Impossible without waiting for every voter | [Entry](known-17-lost-write-is-not-reported.md); XF in `TestBackupReportsTheLossOfTheLastWrite` |
| known-17: the loss is not reported | Partly fixed. After a power loss it is impossible | The same test, with a second XF |
| known-18: both processes killed | Partly fixed. Unlisted processes, and those beyond half of the descriptor limit, survive; six means were rejected by argument | [Entry](known-18-both-processes-killed.md), `TestManyDescendantsDieWithBothProcesses`; XF `TestDescendantsBeyondTheDescriptorLimitDieWithBothProcesses`, `TestUnlistedProcessInTheGroupOfTheCallerDiesWithBothProcesses` |
| known-19: a paused guest trusts a lost lock | Impossible | [Entry](known-19-stopped-clock.md); XF `TestClientWhoseClockStopsNoticesTheLossOfItsLock` |
| known-19: stale reads with `--master-lease` | Impossible. The flag is off by default | The same; XF `TestMasterLeaseOfAPrimaryThatWasPausedWithItsClockServesNoStaleRead` |
| known-20: a majority waits after a reboot | Impossible | [Entry](known-20-majority-waits-for-an-operator.md); XF `TestRebootedMajorityServesWithoutAnOperator` |
| known-20: a majority waits after a dispute | Partly fixed: the receiver of a snapshot can decide it. Impossible without a third voter | The same, `TestReceiverOfTheLastConfirmedStateDecidesADispute`; XF `TestMajorityEndsADisputeWithoutAnOperator` |
| known-20: a full replica does not relay | Fixed, except for watches and lock waits | [Entry](known-20-full-replica-does-not-relay.md), `TestReplicaWithAFullDiskRelaysRequests` |
| known-20: a full replica stays down | Open, with an argument but no attempt | The same. No XF |
| known-21: each pod reads all keys | Fixed by the Helm chart | [Entry](../decisions/helm-chart.md); `TestChart/EachPodMountsOnlyItsOwnKey` |
| known-21: `dev` passes `--insecure` | Fixed | The same, `TestDevRequiresInsecureWhereTheKernelIdentifiesNoUser` |
| known-21: a crash loses audit records | Reproduced, with no attempt at a fix. Impossible with standard error alone; a replicated log was not built | The same; XF `TestAuditRecordOfAnAcknowledgedChangeSurvivesACrash` |

## Tests that hid or tolerated faults

[test-review.md](../decisions/test-review.md) has the verdicts of the tester `auditor` on all rows that say *restored* or *partly restored*.

| Item | Outcome | Evidence |
|---|---|---|
| `83b2540`, `c27cd46`: Python's unknown outcomes | Restored as a second test, whose second call may also raise `UnavailableError` | `fbfe586`, `test_unknown_outcomes_of_a_default_client_leave_no_claim` (run) |
| `cda0970`: the packet rate of killed primaries | Partly restored. At 13,000 packets a second the p99 is about 2 s; the former bound is an XF | `fef3b2d`, `TestFlowControl/kills_on_full_links` |
| `cda0970`: `IsPrimary` in the status push | Partly restored. A role has three times as long; the former bound is an XF | `7761ad8`, `TestStatusReachesEveryConnectionWhileOthersClose` |
| `277c348`: external holders | Restored, with a fix of the planner | `a680f12`, `TestWorkersQueueBehindExternalHolders` (run) |
| `277c348`: distinct hosts of test workers | No record of an attempt. Checked in this review: with one host only `TestLoadIsProportionalToMoves` fails, and it passes if it waits 6 s for the documented crash backoff | `client/shards/shards_test.go` is unchanged there |
| `f080a60`: excess handshakes | Replaced. Their rate is bounded, but prompt refusal went with the design | `b3da4e8`, `TestExcessHandshakesStayInTheKernelQueue` |
| `2e625ba`: false conditions | Restored, except for `slow_*` | `4ff3601`, `TestStorageQuotaIsReportedEverywhere` |
| The audit omits crashes of `shards run` | Restored | `5ba94fd`, `TestShardGroups` in `test/audit` |
| The restricted `/proc` omits SIGTERM | Restored, with a lease of 12 s instead of 6 | `5ba94fd`, `TestNoProcessOutlivesTheLockWithARestrictedProc` (run) |
| `takeover.go` allows an extra lease | Fixed | [Entry](drill-takeover-bound.md), `TestTakeoverBoundFollowsTheDurationOfTheOutage` |
| `cpu-limit.drill` ignores failed operations | Fixed | The same; `expect operations.failed == 0` |
| `5d32398`: damaged Pebble files | Restored for truncation. Flipped bits and I/O errors had tests; the conversion rewrites no blob file | `daac113`, `TestConversionCopiesNoTruncatedFile` and `TestConversionCopiesNoDamage` (both run) |
| Failed once: the poller with `-race` | Not reproducible in 400 runs | [Entry](failures-seen-once.md) |
| Failed once: `TestLogIsReclaimedOnDisksThatAnotherProgramHasFilled/ext4` | Not reproducible in 25 runs | The same |
| Failed once: 100,000 connections | **No attempt to reproduce it.** The test was only read | The same |
| Failed once: the heap in `soak` | Not reproducible in one full run with its seed on a busy machine | The same, [soak-heap-growth.md](../measurements/soak-heap-growth.md) |
| Failed once: a `cpu-limit` run | Not reproduced as such in three runs. With `cpu=40` both releases lose sessions, which the original run did not; the default passed | [Entry](failures-seen-once.md) |
| Failed once: `TestRestoredCellReissuesNoSequencerAndRejectsEarlierState` | Reproduced with syncs of 1.2 s, and explained by the test's deadline. Nothing was changed | The same |
| An inherited, ignored SIGHUP | Fixed. No journal entry | `0ebee7b`; `TestCommandGetsEachSignalOnce` and `TestNoDescendantOutlivesTheLock` (both run with SIGHUP ignored) |

## Leads

| Item | Outcome | Evidence |
|---|---|---|
| Equal terms: a returning voter counts toward commits | Partly fixed. An acknowledgement within the primary's log counts until the first heartbeat, and only the checksum guards results meanwhile | [fences-4](fences-4-cold-start-reuses-a-term.md), `TestVoterOfAForgottenColdStartWithTheSameTermDetectsTheConflict` |
| Equal terms: it serves the lost history | Equal terms now need a wall clock that is behind. The voter then stops at its first heartbeat; no read before that was tried. With a higher term, the lost history wins | [consensus-3](consensus-3-cold-starts-share-a-term.md); XF `TestForgottenHistoryWithALaterElectionReplacesNoNewerHistory` |
| A volume is mounted after `serve` starts | Fixed | [reports-2](reports-2-remounted-volume-is-overwritten.md), `TestReplicaChangesToAVolumeThatIsMountedAfterItsStart` |
| `"conditions": null` | Fixed (checked on a real cell) | [Entry](null-conditions.md), `TestInvalidRequestsChangeNothing` |
| A delayed unkeyed `wait_ms` acquire takes the lock again | Partly fixed by a read before the acquire. The remainder is impossible without a key | [history-1](history-1-late-withdrawal.md), [clients-2](clients-2-delayed-acquire-cancels-its-repeat.md); XF `TestDelayedCopyOfAWaitWithoutKeyAcquiresNothing` |
| `Cache` after a replaced cell | Fixed | [goclient-1](goclient-1-open-writes-cross-a-restore.md), `TestEntryOfAReplacedCellIsNoHit` |
| A restore with a low `--floor` after a cold start | Fixed. A lost *high* floor remains ([reboots-1](reboots-1-offset-depends-on-the-state.md)) | [operator-1](operator-1-restore-lowers-sequencers.md), `TestRestoreExceedsTheCountersOfEveryEarlierCell` |
| A Python client that only watches or waits discovers no member | Fixed. The test covers a watch and a session, but no lock wait | [python-13](python-13-discovery-waits-for-a-request.md), `test_discovery_needs_no_second_request` |
| A persistent read error is never repaired | Fixed while a voter is intact. Otherwise [exhaustion-3](exhaustion-3-damaged-partition-grows.md) remains | [durability-4](durability-4-bad-sector-is-never-repaired.md), `TestUnreadableFileIsRepairedAndAnUnreadableVolumeIsKept` |
| Merges do not check for space | Fixed | [storage-3](storage-3-rm-stops-a-full-cell.md), `TestMergeWaitsForSpace` |
| Range deletions do not check for space | Fixed: without space they delete single keys. If another program leaves less than a partition, `rm -r` still stops the cell | The same, `TestAcquiresLeaveTheSpaceOfDeletions`; [reviewer-1](reviewer-1-deletions-fill-the-disks.md), XF `TestDeletionsFitADiskThatAnotherProgramHasFilled` |
| A read-only state directory does not stop `serve` | Fixed | [durability-4](durability-4-bad-sector-is-never-repaired.md), `TestOpenFailsIfASubdirectoryIsReadOnly` |
| A bare majority with a 5 s sync completes no write | Fixed, and checked in the simulation | [Entry](slow-majority-elects-no-primary.md), `TestBareMajorityWithASlowDiskKeepsCommitting` |
| No commit for 8 s while restarted voters await their admission | Simulated as a stall of 4.2-5.4 s, and judged to be the design. No change and no test | The same |
| An interrupt in Python's `put` leaves a number outstanding | Fixed | [python-11](python-11-interrupt-leaks-claim.md), `test_interrupt_at_any_location_leaks_nothing` |
| A watch that `--max-watches` refuses stays on one gateway | Fixed in the Go client | [Entry](lead-client-stays-on-one-gateway.md), `TestOpenReadThatAFullGatewayRefusesMovesToTheStandby` |
| A client behind a load balancer never leaves an isolated replica | Partly fixed. A sticky load balancer can still cost a session | The same, `TestClientOfALoadBalancerLeavesAGatewayWithoutAPrimary`; XF `TestSessionsSurviveAPausedReplicaBehindAStickyLoadBalancer` |
| HTTP/2 sends a renewal's body last | Fixed | [Entry](lead-http2-small-bodies-and-trailers.md), `TestSmallBodyPrecedesBlockedLargeBodies` |
| Late trailers end the connection | Fixed | The same, `TestTrailersAfterTheResponseKeepTheConnection` |
| One principal takes all watches | Fixed | [Entry](principal-limits-one-principal-takes-all-watches.md), `TestPrincipalsShareTheWatchesOnlyWhenAllAreTaken` |
| One principal takes all backup slots | Fixed | The same, `TestStalledBackupsOfOnePrincipalBlockNoOther` |
| One principal takes all rules | Open, with no attempt. Two options were rejected by argument | The same; XF `TestAdministratorOfASubtreeLeavesAccessRulesForAnother` |
| `confirm-disks` just after a start waits for its timeout | Fixed | [Entry](cli-lead-confirm-disks-during-start.md), `TestConfirmDisksReportsAReplicaThatIsStillStarting` |
| A mirror's COMMAND survives SIGKILL of the mirror | Fixed on Linux | [Entry](cli-lead-mirror-command-survives.md), `TestCommandDiesWithTheMirror` |
| SIGTERM to a waiting `lock` exits 6 | Fixed | [known-9](known-9-signal-races-timeout.md), `TestInterruptedCommandDoesNotReportAnUnavailableCell` |
| A healthy worker counts as crashed after a long outage | Fixed in the Go and Python workers. An HTTP worker must close its old session itself | [reports-9](reports-9-outage-hides-a-restart.md), `TestWorkerThatReplacesItsSessionAfterAnOutageIsNotFailing` |
| A crashed worker escapes its backoff after a short outage | Fixed | The same, `TestRestartDuringAnOutageIsInTheCrashBackoff` (run) |

The further leads in the testers' own reports are not covered here.
