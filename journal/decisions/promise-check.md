# An independent check of the promises

**Problem.** The drill's recorder and checker were written together with the product, so they can share its mistakes.
`test/audit` was written without reading them or the simulation. It shares only the code that starts processes.

## Method

Three worker processes use the public Go client and plain HTTP, with and without request keys, against five replica
processes. Each writes a request to its history file before sending it, and again with the reply, so it can be killed.
At the end all workers are killed, their sessions expire, and all files and all events are read from every replica.

The checker takes the event log as a *claimed* serial order. Requests must explain every event, the log must explain
every reply, and the order must agree with `CLOCK_BOOTTIME`. Writes with an unknown outcome are assigned to the remaining
revisions by bipartite matching. A search such as Porcupine's was not tried: a run has thousands of unknown outcomes.

| Target | Faults |
|---|---|
| Replicas | SIGKILL and SIGSTOP of one to five, SIGTERM, repeated failovers, a primary that resumes while cut off |
| Peer links | Minority, one-way and three-way partitions; random delays, blocks and resets |
| Disks | Empty; old, as a copy or with its file identity; deleted, shortened and overwritten files. Empty and corrupt ones also in a cold start. An empty or old disk that reaches only the two replicas that missed its writes |
| Workers | SIGKILL, SIGSTOP, lost replies, late replies, late requests. One worker has no fault |
| Cell | One outage of 20 s in a run of 80 s or more |

## Promises

| Source | Promise | Check |
|---|---|---|
| P1, P8 | Acknowledged changes are durable | Each is in the log at its revision; all replicas have the same files and events |
| P2 | At most once; a retry returns the first result; one HTTP request takes effect once | Each revision has its own request; copies with one key have equal results |
| P3, P8 | Reads, listings, lock reads, sequencer checks and watch starts are linearizable | The reply equals the state at its revision, which is at least every revision seen before the request |
| P4 | One exclusive holder, increasing sequencers, fencing | Replay of the lock events; every fenced write and check |
| P5 | No early expiry; a lock is not reported as valid in jeopardy | Nobody saw the end before the client's deadline or its report of validity |
| P5 | A crashed client's locks are freed | Within two leases and 10 s of observed service; nothing remains at the end |
| P6 | Sessions survive failovers and outages | The healthy worker keeps its 12 s sessions for the whole run |
| P7 | No answer without a majority | No request starts and gets a result inside an outage |
| Data model | Atomic transactions, conditions, metadata, `not_modified` | Replay of the files |
| Data model | FIFO order, shared locks, a grant in the revision of the release, lock-delay | Replay of the lock events |
| Data model | A session's end removes its ephemeral files and then its claims, and nothing else | Owners come from the requests |
| Client docs | A failed acquire leaves neither holder nor waiter | The session's next read and acquire |
| Client docs | A watch delivers each event once, in order, and resumes on any replica | Each batch equals that range of the log |
| Client docs | An error has one class; *rejected* and *not executed* have no effect; HTTP statuses | Such a write explains no revision |

Not checked here: power loss (SIGKILL keeps unsynced writes), clock drift, the end of the grace period, TLS, ACLs, quotas,
revocation, membership commands, restore, history compaction, the CLI, the Python client and the packages below `client/`.

The changes after v0.1.0 add these promises. The audit has no rule for them, so other tests must check them.

| Promise | Test |
|---|---|
| A congested cell gets batches, which endanger no short lease and end afterwards | `client/pacing_test.go` |
| Replicas and clients can be upgraded in either order | `TestPacingWorksWithAGatewayThatRejectsBatches`; [two drills](pacing-bulk-transfers.md) |
| The redials after the loss of a replica lose no session | `TestEveryConnectedSessionSurvivesAKillOfThePrimary` |
| A backup that lags by less than 2 s serves watches and lock waits | `TestWatchIsServedWhileEveryGatewayLags`, which sets the status itself. Nothing tests the 2 s threshold |
| The Python client refuses a forked process, and sends no plain data to a cell with TLS | `test_misuse.py` |
| Set-aside data stays until the replica has caught up | `TestSetAsideDataStaysUntilTheReplicaHasCaughtUp` |
| A backup replaces neither a newer one nor another file | `TestSaveReplacesOnlyAnEmptyFileOrABackupThatIsNotNewer` |
| An empty variable removes no condition or request ID | `TestEmptyVariableRemovesNoGuard` |
| `lock` loses no signal, and signals no reused process group | `internal/cli/supervisor/holder_test.go` |
| A drill deletes only its own files, and sends only a client's key | `TestOutputDirectoryLosesOnlyEarlierResults`, `TestOnlyAClientKeyIsSentToAgents` |
| More log is retained for a lagging backup, and less on a full disk; a long snapshot completes | `catch_up_test.go` in `internal/testing/sim` and `internal/server` |
| A snapshot waits for a majority's checksum | `TestDivergedPrimaryDoesNotSpreadItsStateBySnapshot` |
| A restarted primary is ready only after it has applied its log | `TestRestartedPrimaryIsNotReadyBeforeItHasAppliedItsAdmission` |

## Runs

The machine had 8 cores, and up to seed 9 a load average of 50 to 115. The later runs had six of the cores.

| Seed | Minutes | Replica faults | Records | Result |
|---|---|---|---|---|
| 2 | 1 of 3 | 13 | | No primary; finding 1 |
| 3 | 3 | 50 | 78,216 | 2 reports; finding 3. None after the checker was corrected |
| 2, 4 | 3 each | 85 | 183,760 | No violation |
| 5 | 4 | 68 | 172,786 | No violation |
| 6 to 9, with the 20 ms master lease and the segment log | 4 each | 272 | 757,359 | No violation |
| 303, 404, at 4d42f1a | 4 each | 173 | 839,318 | No violation |
| 505, 606, at 0416903, at the same time | 4 each | 159 | 627,963 | No violation |
| 707, at 2a418a5 | 4 | 78 | 357,871 | No violation |

The checker's own tests give it at least one wrong history for each rule. It also caught each of the ten deliberate
bugs that were tried: `skip-gateway-request-id`, `client-deadline-from-receipt`, `skip-deduplication`, `read-before-apply`,
`expire-early`, `skip-fencing` and `reuse-sequencer` in a 20 s run, and three that such a run missed at first:

| Bug | Needs | Caught by seed |
|---|---|---|
| `read-without-lease` | Reads at a primary without a majority | 3 (3 minutes), 84 |
| `vote-from-empty-disk` | The stale majority with an empty disk | 84 |
| `skip-admission` | The stale majority with an old disk | 29 |

## Findings

No run of the real product gave a wrong answer or lost an acknowledged write.

1. **Undetected corruption is a future data loss.** One replica restarted with an overwritten blob file and was ready.
   Two others were then emptied. It found the damage 21 s after the fault, before their replacement was complete, and the
   cell stayed without a primary. Three lost disks of five are outside the fault model, so the test was wrong: it now
   counts a corrupted replica toward the minority. The guarantees say that a ready replica can have such damage. Only a
   background scan of the files would bound the time for which it stays undetected.
2. **A replacement was ready during its joint configuration**, which reading the code for finding 1 showed. The cell then
   still needs a majority of the outgoing voters, so replacing the next disk on that signal could stop it for good. The
   replica now reports ready after the change ends (`TestReplacementIsNotReadyInJointConfiguration`).
3. **A sequencer can be stale a few revisions before its release event**, because an entry advances the lease clock before
   its commands and removes sessions after them. The data model says so. The checker now accepts that only after the
   holder's deadline, and only if the removal precedes every later write.

## Wrong guesses

- `GOFLAGS=-tags=defects` does not reach `go tool`, so the first runs with server bugs tested a correct server and
  passed. The audit now builds that binary itself.
- Sequential workers block early in a fault and then send nothing to a deposed primary, so some requests are now open-loop.
- A release by the Go client need not come from `Release`: it also undoes a grant that overtook a cancellation.

## The promises that changed after 6bbbd85

| Promise | Input | Check |
|---|---|---|
| No read depends on a master lease | Also reads at an idle primary as its links fail | No reply inside an outage; the 250 ms exemption for reads is gone |
| One old disk completes no majority, and four of five serve | Writes on three replicas, a stop, one of those disks reverted with its file identity, and no, one or all continuity records removed | Three replicas answer nothing for over 3 s; four answer, and nothing is lost |
| Such a start raises all counters | The same, without any record | Later revisions, sequencers and session IDs exceed the wall clock. Revisions have no gap before a reboot |
| A session needs its secret | Release, close, renew, acquire, cancel and ephemeral put, with no secret or another | Each is denied and has no effect; the owner is never denied |
| Numbered HTTP requests, and the lock queue | Half of the HTTP sessions; copies and polls go to random replicas | The rules for keyed requests and waits. An undone acquire leaves no claim |
| Removal in steps | Sessions with 768 to 1,280 files, whose sequencer is used during the close | At most 512 for each revision, and one revision up to 250; files before locks; the sequencer is stale from the first step; the close is answered last |
| A timeout is retryable | Go calls with short timeouts | No such error matches `ErrRejected` |
| The upgrade loses no session, lock or write | SIGTERM to five replicas of 6bbbd85 under workers of 6bbbd85, then this version, three failovers and the usual faults | All rules, and every worker keeps its 12 s sessions |

Three rules were relaxed to the new documents: a large session takes several revisions, another removal may wait behind it,
and revisions may jump after a reboot.

The load average was 30 to 120 on 8 cores, so a run has fewer records than those above. No run had a violation.

| Seed | Seconds | Replica faults | Records |
|---|---|---|---|
| 1201 | 80 | 17 | 73,787 |
| 1203, 1204 | 150 each | 55 | 207,606 |
| 1205 | 130 | 15 | 70,692 |
| 1208 | 100 | 19 | 61,688 |
| 1211, the first with the idle partition, which changes the order of every seed | 100 | 21 | 71,857 |
| 1202, 1206, upgrades | 30 each | 18 | 104,918 |

The first upgrade run formed no cell: the audit's proxy parsed the peer preamble with a function that refuses version 1.

| Deliberate bug | Result |
|---|---|
| `elect-unverified-majority`, `accept-missing-secret`, `release-locks-before-files` | Caught in 20 s |
| `read-without-lease` | Missed by two runs. The probable cause is that a read under load also waits for a checksum confirmation. The idle partition was added for that, and caught it at once |
| `answer-close-early` | Missed by two runs. The remaining one or two steps probably end before the reply arrives. The simulation has a rule for it |

### By hand, on five replicas

| Procedure | Result |
|---|---|
| Old files copied in place, with and without a reboot | Three replicas refuse, and `status` says why. A fourth brings the write back |
| `confirm-disks` on that disk | Refused while the record exists. Accepted after a reboot: the write is lost, and both returning replicas report `writes_lost`. operations.md said that every copy is refused, and was corrected |
| Restore from survivors at term 2, index 127 and term 3, index 30 | Chooses the second |
| `lock` with `timeout` as a descendant, and SIGTERM, SIGHUP or SIGKILL | The jobs do not overlap |
| Release, close and cancel with what a read of the lock shows | Denied |
| `export` of ephemeral files, a file and an absent path; `rm -r` of a file | As documented |
| The upgrade and six kills, under `lock`, a waiter, `watch` and `put` of 6bbbd85 | Same holder and waiter; 197 of 197 writes and events. Stopping all five at once took 3.1 s, and the start 0.7 s |
| `backup save` of 6bbbd85 against the upgraded cell | Fails, because it refuses state version 3. The changelog now names the step |

Still unchecked here: a stopped clock, damaged records, full disks, proxies, the Python client, mirrors, and the drill's verdict.

## Review of the relaxed rules

A reviewer who had not written them compared the three relaxed rules with the manual. A session of up to 250 files and claims must
still be removed at one revision, and its sequencers must be stale from the first step. A late removal is excused only while another
is in progress, and a gap in revisions only above the wall-clock time of a recorded reboot. Each is as strict as the new behavior allows.

## A removal that begins later

Seeds 1 and 1301 failed after `e4d6a50`: a fenced write got `stale_sequencer` while its session was being closed, and later writes
preceded the first step of the removal. That commit lets a session with over 16 files and claims wait for a paced entry, as the manual
now says, and the audit still required the first step in the entry of the close. The rule now excuses such a session, and bounds every
delay by 2 s of service, which it did not do before. We checked the two recorded histories again instead of repeating the runs.

## The rewritten request path, shard groups and mirrors

A reader who wrote none of that code repeated the check and added `TestShardGroups`. Its Go, Python and `lockcell shards run` workers
record each ownership on `CLOCK_BOOTTIME`, up to the return of the handler or, if they are killed, to the validity that they were
promised. They are killed, replaced, paused and cut off during the replica faults above, while an operator resizes the group, cordons,
pins and revokes sessions. A long run restores a backup under the running workers.

| Source | Promise | Check |
|---|---|---|
| shards.md, P4, P5 | One owner at a time; a shard moves only after its handler has returned or its lease has ended; sequencers rise | The workers' intervals do not overlap, and each is a grant in the event log |
| shards-cli.md | COMMAND never outlives its ownership | The same, for a COMMAND that knows no lease and ignores SIGTERM |
| shards.md | After a resize, workers get only indexes below the count | Each `shard_granted`, and each call of a handler |
| shards.md, client docs | Every shard gets an owner; cordons and pins hold; workers join again after an expiry or a restore | After each 15 s of faults, within 60 s. The drill checks the 14 s bound during failovers |
| shards.md | A routing table shows the owner, value and sequencer | Each state of a Go or Python table equals the log at its revision, and ends at the current one |
| mirrors.md | A snapshot is the subtree at one revision, and `Read` is linearizable | Go snapshots are checked as listings |
| operations.md | The upgrade loses no session and moves no lock, and released clients pass failovers | The upgrade run, with workers built at `6bbbd85` |
| shards.md | Released workers can be replaced one at a time | `test/mixedfleet/run.sh 6bbbd85` |

Not checked here: tables of several pages, Python and command-line mirrors, balance and the number of moves, and the status page.

### Faults that were found

| Fault | Found by | Fix |
|---|---|---|
| A Python worker stopped for good if a read found its session expired before a renewal did | Reading; seed 2003, after the restore | It joins again |
| A Python table showed owners beyond the count | Reading; seed 2003, in 157 states | It hides them, as in Go |
| A Python table, and the recipe for HTTP, took the owners of a group below `GROUP/shards` as its own | Reading, then a test | Both compare the path |
| A group that shrank during a move granted the removed shard to the successor, if the release preceded the next plan | Reading, then a script. Seeds 2004 and 2007 reached that state 11 times | The successor gets only `shard_revoked`. Cancelling all successors in the resize would be unbounded work |
| A Go table applied the events before a resize without changing its revision until the reload | Reading | It sets the revision |

### Runs

The machine had a load average of 40 to 220 on 8 cores.

| Seed | Run | Result |
|---|---|---|
| 2001, 2005, 2008 | 120 s of faults; 2005 with 356 mirror snapshots | Passed |
| 2002, 2006, 2009, 2011-2014 | Upgrade | Passed. All five replicas were ready at once after 4 to 11 s, but after **37 and 48 s** with 2006 and 2009 |
| 2003 | Groups, before the fixes | **Failed**, by the first two faults. Four more reports concern tables after the restore, whose events the aborted run had not read |
| 2004, 2007, 2010 | Groups | Passed. All shards were served at most 10.3 s after the faults |
| 1 | Groups, with `take-revoked-shard` | 41 overlaps, as expected |

Those two upgrades ran at a load average above 100, and a run that passes keeps no logs. In seed 2011 a primary existed 1.5 s after the last
start, and the backups then repeatedly lost it after silences of under 200 ms. The same cause is probable, but not shown.

By hand, on three replicas with TLS, these did as documented: the command lines and their JSON, invalid counts, indexes and durations,
names with quotes and control characters, `rm -r` of the group's path, CRLF and byte order marks from COMMAND, a COMMAND that closes its
pipes, never answers, reports failures or leaves a descendant, and SIGTERM, SIGHUP and SIGSTOP. The manual lacked five facts: a plain
`lockcell lock` counts as an owner, moves for balance wait at `max_lock_claims`, a worker without any permission stops, a rejoin also
needs one of the last 16 sizes, and `shards_unowned` is omitted during a start.

### The state machine and large drains

No effect depends on the order of a map or on the blocks and versions, which are not replicated. Three commands are bounded singly, but
not by the work of their entry: a deletion (5,120 cordons and pins), a join (it scans the session's claims), and `ReleaseShards`
(256 grants, so about 65,000 in an entry of 1 MiB).

A Go worker therefore has one `ReleaseShards` in flight, like a Python worker. In a test, 275 moves took 16 requests in all. Draining
one worker of 30,000 shards cost the cell 4.1 CPU seconds before, and 3.2 to 4.2 afterwards. It took 8 s before, and 8 to 11 s
afterwards, which is 120 commits in sequence on that machine: **no gain in time was shown**. The planner had 37% of the primary's
profile, because each round visits every revoked shard.

## After the changes to pacing, disputes and handovers

A reader who wrote none of `d365690..afabd6a` repeated the check at `afabd6a`, on six cores that other test suites also used. It found no
product fault. One drill failed for lack of CPU, so **this check shows nothing about 40,000 sessions**.

The audit has no rule for these new promises. Their tests exist, and were not part of this check.

| Promise | Test |
|---|---|
| A draining handler runs until its shard has a next owner, or the context ends | `TestDrainingWorkerServesItsShardsUntilTheyAreRevoked`, `TestEndOfTheContextOfDrainStopsTheHandlers` |
| A dispute outlasts restarts until an operator ends it | `dispute_restart_test.go` |
| Only confirmed access rules authorize a watch | `TestUnconfirmedRulePermitsNoWatch` |
| A client paces its packets only while replies are late | `TestSendIntervalBoundsPacketsOnlyWhileRepliesAreLate` |
| Joins, cordons and pins are limited | `TestJoinScansALimitedNumberOfClaims`, `TestCordonsAndPinsOfAllGroupsAreLimited` |

Each run was made once. The drills had seed 2018.

| Run | Load average | Result |
|---|---|---|
| `test/audit/run.sh 6bbbd85` with 2018 and 2019 | 34-134 | All six audits passed: 95 replica faults, 294,112 records. All replicas were ready 6.3 and 7.3 s into the upgrades |
| `long-round-trip`, `paused-holder`, `random`, `retries-mid-crash`, `rolling-restart`, `shards`, `takeover`, `zombie-primary` | 36-72 | Passed at their default sizes |
| `reconnect-storm`, 6,000 workers | 53-145 | **Failed** P6: 47,027 sessions were lost, and the script did not complete |
| `majority-loss`, 6,000 workers | 133-173 | Interrupted after 48 s, while its workers were starting, to free the machine. No verdict |
| Those two with 300 workers | 112-153 | Passed |
| `hundred-replicas` | | Not run |

In `paused-holder` 21 operations failed, and in `random` one. Each was a lock operation of a worker that had just resumed from a pause
longer than its lease.

`reconnect-storm` was overloaded before its first fault: half of the due operations completed, and 36,000 were pending. The cell got
0.68 cores, and needs 2.7 for that load. Its replicas logged 95 to 213 s of stalls in about 250 s, and the load generator's own lag
had a p99 of 41 s. Both kills led to an election within 1 s, but the runner's status requests timed out, and it found no ready primary
for 60 s. No other promise had a violation, although without the final read their verdicts are inconclusive. There was no control run of
an earlier commit.

### Python and command-line mirrors and workers

A temporary script ran five replicas through 18 kills and pauses in 78 s. Two of them removed the majority for 6 s. A writer committed
927 transactions of seven puts and deletes, and recorded the digest of each state. Python and `shards run` workers shared 48 shards,
and were cordoned, drained, killed and replaced. `lockcell mirror` was paused once and killed once. Some Python clients had a 2 s
timeout, so that both outages ended their watches.

| Check | Result |
|---|---|
| A snapshot is the state at its revision, never goes back, and has every write acknowledged before its `read` or `confirmed_at` | Held in 2,359 snapshots of three Python mirrors and 1,098 reads of the mirror's directory. All ended at the last write |
| No mirror is confirmed without a majority | None was |
| One owner at a time, with increasing sequencers | Held in 300 ownership intervals |
| Every shard gets an owner | At most 11.0 s after a crash, and 6.3 s across an outage. Otherwise 1.7 s, while a replica was paused |
| No busy loop | A Python worker sent at most 15 requests in a second, and read its grants again at most once per outage. No client used over 2% of a core during an outage |

Two shards moved to a worker that had crashed about 3 s before, and were unserved until its lease ended. The manual allows that in the
first half of a lease. `test/audit` itself still has no Python or command-line mirror, and no rule for request rates.

The two large drills were then repeated at full size with the same product code. `reconnect-storm` passed on six otherwise idle cores.
`majority-loss` passed three of three runs on 32 cores, where it uses about 24. On six cores it lost its sessions before any fault, while its
40,000 clients connected; `d365690` and `6bbbd85` had not connected them either when they were stopped after 50 s. `soak` passed.
