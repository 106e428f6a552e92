# The only running copy spreads its divergence

**Found by** the list of known bugs. It is fixed in part.

**Symptom.** A primary that has applied an entry incorrectly sends its state to another voter, while no other replica can confirm it. There are two cases.

## The receiver has applied that entry: fixed

**Cause.** The primary had truncated entries that nobody had confirmed, and had restarted, which erased its checksums. The receiver held the
only evidence, but the two had no index to compare, and the snapshot replaced it. Seed 82003731 of an earlier commit failed in this way.

**Fix.** A replica keeps its log from the last confirmed entry on. A divergence is never confirmed, so a voter that has applied that entry
catches up from the log, and disputes the state. Storing the latest checksums, which an [earlier entry](../decisions/confirmed-answers.md#what-stays-open-and-why)
proposed, would cost a write for each batch and cover only a bounded distance.

**Cost.** A replica truncates nothing after a start until its first confirmation. A lack of disk space overrides the rule, as it does every other retention.

**Test.** `TestUnconfirmedEntriesStayInTheLogForAWitness`, which without the fix fails with that seed's violation. The seed itself replays only on its own commit.

## The receiver is behind that entry: fixed unless a flush was forced

**Cause.** No running replica but the primary has executed the entry. With the primary's current state, the receiver gets the same messages
whether that is correct or not, and in the first case P7 requires the installation.

**Fix.** The periodic flush waits until the state is confirmed, so the disk normally holds a confirmed state, also after a crash. A sender whose state
stays unconfirmed for 1 s sends that one. The receiver applies the remaining entries itself, and confirms or disputes them. It thereby also
decides a dispute between two other voters, which used to need an operator.

| Other option | Result |
|---|---|
| Wait for a witness or an operator | Breaks P7 after one ordinary crash, if another replica needs a snapshot |
| Keep the last confirmed version in memory | In the simulator the divergence still spread after a restart of the primary |
| Skip a flush only after 100 ms without a confirmation | The test's flush fell into those 100 ms |
| Never flush an unconfirmed state | Not built. A long replay would stop, as would the truncation of the log on a full disk |
| Keep a second durable version during a forced flush | Not built. It needs up to another copy of the state, also on a full disk |

**Cost.** A replica that is never fully confirmed flushes only when its buffer is full. A snapshot starts after the next confirmation, or after 1 s.

**What stays open.** A graceful stop, a full buffer, a lack of disk space, or more unflushed log than its retention forces a flush. So does a snapshot
for a receiver of state format 3 or earlier, or if the configuration has changed since the last flush, because the earlier one may not name the
receiver. A flush also includes what is applied between its decision and its start.

**Tests.** `TestOnlyRunningCopyDoesNotSpreadItsDivergence`, `TestReceiverOfTheLastConfirmedStateDecidesADispute`, and
`TestReceiverOfASnapshotAppliesUnconfirmedEntriesItself` in `internal/server`. `TestOnlyRunningCopyDoesNotSpreadAFlushedDivergence` is expected to fail.
