# Deterministic simulation

**Problem.** The recovery rules were reasoned but untested. Their failures need three or four faults in a certain order
within milliseconds, which no drill produces, and the Spin models leave out snapshots, asynchronous writes, membership
changes and all of liveness.

## Design

| Question | Options | Choice |
|---|---|---|
| What runs | The whole server under `testing/synctest`, or the cores under a second driver | The cores. Goroutine order is not seeded, so the server would not replay. The price is a driver that must follow `internal/server`. |
| How answers are checked | A search over the client history, or the committed log as the order | The log. A read must reflect every entry that had committed when it began, and clock entries commit every 100 ms, so a stale read shows without a write to the same file. |
| How runs stay within the fault model | Inject only harmless combinations, or end a run when it exceeds the model | Data loss is limited to a minority; everything else is free, and a run ends when a rolled-back replica votes without hearing from enough others. Forbidding cold starts after a rollback would have hidden bug 1. |
| Which faults | All kinds in each run, or a random subset | A subset, and part of the faults follow a logged transition within a few round trips. |

A seed has 2 to 16 s of faults and costs 0.03 to 0.05 s of one core.

## Bugs

Each has a script that fails without its fix. Rates are from the first 18,000 seeds.

1. **A lost write** (2 seeds in 5,000). A cold start compared logs only among electors. A reachable voter that still was
   or followed a primary was no elector, and with a long silence timeout a primary outlasts the 2 s wait. One rollback and
   one restart among three replicas lost an entry, with no link down. Now every voter that answered in the last 2 s counts,
   unless its disk is stalled.
2. **No primary, forever.** A voter that had missed a joint change took only the incoming voters from a peer's membership,
   saw a caught-up majority among them, and withheld the vote that the outgoing set needed. The membership now names both sets.
3. **An erased replica never rejoined.** A delayed heartbeat reply of its old voter removed its learner after admission,
   and only unadmitted replicas were added. Together with bug 2 this failed 1 seed in 200.
4. **An idle cell forgot a membership change.** The commit index is synced only with an entry, so a power loss restored the
   joint configuration, which counts the replaced voter. The primary now appends an empty entry after each change. The window
   until that entry is synced remains, and is now part of the stated fault model and of the simulation's limit on data loss.
5. **A diverged primary was elected forever**, because it declined candidacy for 1 s and its backups needed 1 s to miss it.
6. **The same in a cold start**, where only its log could win and it resigned before any backup had copied it. It now
   stops serving at once and resigns after its first commit.
7. **Correct data was set aside.** A snapshot replaced a diverged state but kept its checksum history.
8. **A removal from two voters to one hung.** The removed primary had the longer log and was alone in knowing that the joint
   configuration had ended. A replica without a primary now commits a change that a peer reports, if its log holds the entry.
9. **A copied directory lost its mark** before the snapshot that caught it up was durable. Found by reading, then reproduced.
10. **A delayed message from an erased directory displaced its successor**, which then set its correct data aside and copied
    it again. The first fix required a fresh echo in the status, and cured two of three seeds. In the third, a delayed append
    response had changed the peer's Raft ID under a current status. Elections paired the two in the same way, so a status
    now counts only while the peer's latest message has its Raft ID.

Bugs 5 to 8 together failed 5 seeds in 15,000. Seeds 1 to 100,000 then passed (785 s on 8 cores). Of those, 58,791 installed
a snapshot, 27,328 had a cold-start vote on a rolled-back disk and 15,679 sent a read to a deposed primary; 1.7% left the
fault model and ended early. Bug 10 showed only in the second 100,000, in 3 seeds. After its fix, 20,000 new seeds passed.

11. **A delivered snapshot blocked its replacement for 2 minutes** (seeds 3015437 and 3073425 of 100,000 at 3c9dff7). Since
    `large-state-catch-up.md`, a snapshot outlives its sender's term and waits until the current primary has committed its index.
    In both seeds the sender lost its disk, and the successor's commit index was one below the snapshot's. It needed the receiver
    to commit that entry, and the receiver refused its transfers because one was in progress. A snapshot whose index one
    primary has not committed after 1 s of heartbeats is now discarded. Installing it would save a transfer, but heartbeats do not
    show that the primary's log holds the entry, and after a rollback it may not. Discarding it at once would waste a transfer
    in a failover whose first commit is a round trip away.

## Testing the simulation

Random seeds caught all 14 deliberate bugs at once, but that flattered them: the vote from an empty disk showed only as a
timeout, and the skipped admission as needlessly discarded data. The test now accepts safety violations only. Two compound
faults made the schedules sharper. A partition with crash hints moved the read without a lease from seed 265 to seed 35.
A commit on a bare majority, after which one of its members loses the data and changes sides, exposes the other two.

Removing single rules showed whether the scripts reach their schedules. Three rules had no script. Two got one: the vote
floor, and the hold after a start, which matters only if a replica catches up through appends without any heartbeat. For
adopting the admitting primary's term we found no schedule in the code; the Spin model has one.

## A model of the whole data model

**Problem.** A coverage profile of 6bbbd85 showed that the simulation never ran most features of `state`. Its model also
copied lock events from the state machine, and accepted every rejection, so running them would have checked little.

| Option | Result |
|---|---|
| Reuse the reference model of `state`'s own tests | Not built. It is test code of that package, so it changes together with it |
| Predict every event, including those of expiry | Not built. It would repeat the slicing policy, which is no promise |
| Predict what a request causes directly, and check the precondition of every other event | Chosen. When stepwise removal arrived, the model needed one new check and one new condition |

Completeness is checked after each entry that reports no due work. Access rules and sessions change without a revision, so
the model keeps its state after each entry, and no longer one version for each revision. A run is too short to fill 32 MiB
of history or a slice of 1,024 records, hence `state.SimulationBounds`.

`go test ./internal/testing/sim -coverpkg ./internal/core/state -coverprofile FILE`, in percent of statements:

| Feature | Function | 6bbbd85 | 4eceebc | Deliberate bug, and the first seed that catches it |
|---|---|---|---|---|
| Cancellation | `cancelAcquire` | 0 | 100 | `cancel-later-acquire` 1, `forget-early-cancellation` 1 |
| Ephemeral files | `deleteEphemeralFiles` | 22 | 100 | `skip-ephemeral-transfer` 1 |
| Shared locks | None of their own | | | `share-exclusive-lock` 1 |
| Lock-delay | `delayLock` | 25 | 100 | `shorten-lock-delay` 1 |
| Watch history | `ReadEvents` | 0 | 100 | `split-watch-revision` 3, `skip-compacted-events` 1 |
| Access rules | `authorize` | 12 | 88 | `match-rule-by-prefix` 1 |
| Secrets | `authenticateSession` | | 100 | `accept-missing-secret` 8 |
| Stepwise removal | `removeSession` | | 95 | `release-locks-before-files` 3, `answer-close-early` 12 |
| The package | | 72 | 89 | |

## A seed is no regression test

`TestDelayedMessageKeepsTheNewLearner` first replayed the seed that had found its bug. A change to snapshots altered that
schedule, and the test then passed with the fix removed. It is now a script, which fails without the fix.

## Three seeds of 30,000 at 1b26fd4

**73306218: no primary after a power loss during a removal.** G had missed both the promotion of D's new Raft ID and the
joint change that removed D. It took the voters from the newer membership, but accepted as electors only its own voters and that
membership's members, and D was neither. G thus counted four of the five outgoing voters that it needed, and withheld its vote.
The others counted five, so they asked for no confirmation. The outgoing voters are now electors too. The quorum rule is unchanged.
`TestColdStartCountsAVoterThatIsBeingRemoved`.

**73405953: a failover of 0.45 s extended the leases.** The two backups campaigned at once, and the restarted primary won the next
term before any admission. It had never seen the cell serve, and an outage of unknown length counts as long. A status now carries
the time since its sender saw service. `TestRestartedPrimaryExtendsLeasesOnlyAfterALongOutage` covers both sides of the 2 s.

| Option | Result |
|---|---|
| Keep a restarted replica from campaigning | Its log can be the only electable one |
| No extension if a caught-up replica voted | That replica may have waited for a minute, so healthy sessions would expire |
| Count the reported time from the status's arrival | A delayed status would hide a long outage |
| **Count it from the receiver's start, which the echoed nonce proves to be earlier** | Chosen. The error is toward an extension. Only a sender without a primary and without a more current log counts, because a primary records service when it proposes an extension |

**73409945: a damaged backup was never repaired.** The simulator differed from the server. The scrub that the repair waited for
found damage on the primary too. That damage was later gone, and a periodic scrub passed. The server reports every
scrub with the number of the latest request (`scrubState`), which resumes the repair; the simulator reported 0. It now does as the
server does, and no check has changed. `TestPeriodicScrubOfThePrimaryResumesARepair`.

## Not changed

- **The rollback limit** could be narrowed by making a cold-start candidate wait for the vote of every elector instead of a
  majority. That closes the third case in `docs/reference/guarantees.md`, but one elector that cannot vote would then block every
  attempt, or delay each by a timeout. Not built.
- **A diverged primary's snapshot** spreads the divergence. Withholding snapshots until a majority agrees would leave a cell
  of three with one diverged and one empty replica stuck, since nothing can tell which of the two states is right.
  `large-state-catch-up.md` later closed this where a majority exists.
- **Duplicated gateway messages** are not simulated. The router counts its own copies to classify an error, and the
  transport never duplicates. `peer.proto` claimed that any message may be duplicated, and was corrected.

## 100,000 seeds on `67e7908`

The seeds from 100000000 had no violation of safety. 153 ended early after two undetectable rollbacks with an absent voter, and 2 because
the only running copy had diverged. In 404 the simulated operator ended a dispute.

Seed 100003909 timed out, because of the simulation. A damaged record of A had been replaced, so its current state verified, but its
durable state still had the record: the simulated flush, which has a probability of 2% at each maintenance in that run, did not occur
for 30 s. A server flushes every 2 s. The simulated interval is now bounded too.

## The production data directory

The log rotates when a background goroutine has prepared the next segment, and Pebble's crashable file system visits files in map order.
A run on them alone would not replay. The memory log and store therefore get the same writes, and decide truncation and what survives a
crash. The replica reads the real files. After a crash, which keeps half of the unsynced blocks, the real log must equal the model at or
after its last sync, and is then set back to that sync. The schedule replays exactly; the torn blocks need not. Such a seed took 0.24 s of CPU
on a busy machine, so a twentieth of the seeds do this. Skipping the syncs of the log or of the tables fails the check.

## The production pool and gateway

Pools avoid the primary, so 30% of the workloads have a single endpoint. One connection keeps its order, so half of the cancellations go
through another gateway. [Flow control](simulated-flow-control.md) has its own entry. Two faults appeared besides:

- The winner of a cold start proposed entries before a snapshot revealed its damage. They were not replicated, so it had the longest log
  and won again. It now proposes nothing before its first commit.
- A gateway that had reopened an older state checked open watches against the older rules, and denied them. Comparing revisions
  did not fix that, because a change of the rules has none. It compares log indexes.

A deliberate defect that makes a lock wait miss a grant inside a snapshot was first caught by seed 1,173, which is too slow for CI. It was
replaced by one that misses a cancellation.

`TestDamagedPrimaryRepairsNoReplicaFromItsState` failed when a simulated periodic scrub found the damage before the snapshot did. The
repair was correct, but came before the step that the script waited for. The script now disables those scrubs, with the same assertions.

## Two timeouts in 105,000 seeds on `128de50`

Seeds 307501279 and 309400500 had one cause, in the product. In a cell of three, a diverged replica was rolled back to an outdated disk
with the disputed entry in its log, above its commit index. To apply it, it needed its admission; that needed a commit; the commit
needed the third replica's snapshot; and the dispute blocked the snapshot. A status now has the commit index, and such a dispute ends.

That alone is unsafe in a cell of five, where a rolled-back peer and a diverged primary are within the fault model together: a script
installed the diverged snapshot. The same script showed that the existing rule, for a peer whose log has lost the entry, already had
that fault. Both rules now apply only if the remaining voters are no majority. A cell of five instead waits for a third voter or an
operator, even if the primary is correct. An empty data directory still ends any dispute, because it looks like an operator's decision.

## Three failures in 102,000 seeds on `d6c2161`

| Seed | Cause | Fix |
|---|---|---|
| 406501353 | A diverged primary restarted, forgot its dispute and sent its snapshot unconfirmed | [Stored disputes](confirmed-answers.md#stored-disputes) |
| 408601329 | A false report: a crash had dropped the diverged entry | A snapshot is classified by its checksum |
| 402900877 | The check's client sent its first request to a member whose removal had just committed. It got the result after 3 s, a whole lease, so the session rightly expired | After a removal, a client whose session took over half a lease is replaced once |

Four scripts failed on other seeds than their own. No assertion has changed, and each now passes 200 seeds.

| Script and seed | Wrong | Cause |
|---|---|---|
| `TestDamagedWinner...`, 207 | The product | A replica that became an elector and campaigned in one round sent its pre-vote before its status, so unverified voters ignored it and the next rank won. The first guess was a reordered message. With ordered messages, seed 23 let two damaged replicas win in turn for the whole 30 s. `TestLastElectorWinsAColdStartAtItsFirstAttempt` |
| `TestRequestsWaitOnly...`, 33 | The script | Two appends were reordered, and the rejection waited for the paused log writer. A connection keeps their order |
| `TestAbsenceOfTheSuccessor...`, 76 | The script | It paused the applier of a replica that had to read its log from the disk, which ends the delivery of entries. The log is now cached |
| `TestRecoveringReplicaLeaves...`, 13 | The script | A status spread the term that no other replica was to know |

## Rare defects

Of the seeds 1 to 150, none caught `vote-during-lease`, `elect-unverified-majority`, `skip-continuity-update` or
`confirm-read-in-later-term`. One caught `vote-from-empty-disk`, three `read-without-lease`, and four each `confirm-read-with-old-reply` and
`skip-watch-over-gap`. These eight now have a script, which failed a safety check on 100 of 100 seeds. Every other defect was caught by
at least 8 of the 150, and first by seed 31 at the latest.

## Determinism

Two processes, with one and with four workers, ran the whole package. All 1,166 runs without a defect, 23 of them on files, had equal
fingerprints, end times, task counts and generator states. No loop over a map in the cores depends on its order, and no core reads a clock.

Which unsynced blocks a crash keeps still depends on map order and on Pebble's background work. That changes no schedule, and can fail
a run only by revealing a faulty recovery. `TestMissingSyncOfFilesIsCaught` did depend on that selection, and now drops every unsynced block.
