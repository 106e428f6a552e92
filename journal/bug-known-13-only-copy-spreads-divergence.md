# The only running copy spreads its divergence

**Found by** the list of known bugs. It is fixed in part.

**Symptom.** A primary that has applied an entry incorrectly sends its state to another voter, while no other replica can confirm it. There are two cases.

## The receiver has applied that entry: fixed

**Cause.** The primary had truncated entries that nobody had confirmed, and had restarted, which erased its checksums. The receiver held the
only evidence, but the two had no index to compare, and the snapshot replaced it. Seed 82003731 of an earlier commit failed in this way.

**Fix.** A replica keeps its log from the last confirmed entry on. A divergence is never confirmed, so a voter that has applied that entry
catches up from the log, and disputes the state. Storing the latest checksums, which an [earlier entry](confirmed-answers.md#what-stays-open-and-why)
proposed, would cost a write for each batch and cover only a bounded distance.

**Cost.** A replica truncates nothing after a start until its first confirmation. A lack of disk space overrides the rule, as it does every other retention.

**Test.** `TestUnconfirmedEntriesStayInTheLogForAWitness`, which without the fix fails with that seed's violation. The seed itself replays only on its own commit.

## The receiver is behind that entry: open

No running replica but the primary has executed the entry. The receiver gets the same messages whether the primary is correct or not,
and in the first case P7 requires the installation. The earlier entry concludes that no rule can help. That holds only for what replicas store today:

| Option | Result |
|---|---|
| Wait for a witness or an operator | Breaks P7 after one ordinary crash, if another replica needs a snapshot |
| Keep the last confirmed state on the disk, send that, and let the receiver apply the remaining entries | Would close it. Not built: the store keeps one version, so either flushes wait for a peer, which stops a long replay, or it needs a second durable version and its disk space |

**Test.** `TestOnlyRunningCopyDoesNotSpreadItsDivergence`, which is expected to fail.
