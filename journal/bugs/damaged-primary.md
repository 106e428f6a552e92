# damaged-primary: a damaged and a diverged voter pass the role between them

One of 8,000 seeds found it. The cell kept committing and gave no wrong answer, but two voters never became ready.

```sh
go test ./internal/testing/sim -run TestTreeSeeds -sim.first 42679 -sim.count 1 -sim.trace   # at commit 2192c2b5
```

Of five voters, A and C need a snapshot, E has a damaged record, B has a diverged state, and D is intact. E is the primary, and its snapshots do
not install. After a second the role passes to B, which steps down within 5 ms because D and E report another checksum. E then wins the election again. D never
becomes the primary, so A and C get no snapshot from an intact state.

**Fix.** Each voter counts its resignations over its checksum, until a majority has that checksum again, and adds one for a damaged state. The lowest count
comes first in elections and transfers, so every voter gets a turn before any gets a second one. Test: `TestIntactVoterFollowsADamagedAndADivergedPrimary`.

Two of 6,000 further seeds at commit `47b1ef7c` also ended with voters that were not ready. We expected the same cause, but each had its own.

**Seed 64076.** Two of five voters had diverged, and two correct ones lacked the disputed entries. A primary resigns 100 ms after two voters have disputed its state.
For a new primary that time had long passed, so each resigned within 5 ms, before the lagging voters could answer its first append. The third correct voter
therefore never found a confirmation. A primary now also waits for 200 ms and four round trips after its first commit. Test: `TestNewPrimaryReplicatesBeforeItResignsOverDisputes`.

**Seed 65007.** The primary of three voters had diverged. The voter that could decide the dispute had the last entry that the primary had truncated, but its
acknowledgement was lost. The primary therefore sent a snapshot, which nobody confirmed, although the log would have sufficed. A heartbeat already names the last truncated
entry, and a voter that has it now acknowledges it. Test: `TestVoterWithTheLastTruncatedEntryNeedsNoSnapshot`.

**Seed 11010118 of `TestTreeSeeds` at `96537fa5` (diverged-primary)** had the same cause. That acknowledgement was limited to an entry of the primary's own term, because after an election it would make the
primary resend its retained log. The voter had crashed right after installing a snapshot of an earlier term. A heartbeat now says whether the primary is sending a snapshot, and a voter whose log continues then answers
for any term. Test: `TestVoterWhoseSnapshotWasNotAcknowledgedNeedsNoSecond`.
