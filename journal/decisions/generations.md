# Generations: a restored cell counts ahead of the cell that it replaced

**Problem.** A restore and a cold start both started the counters at the clock. If the old machines returned after a restore, their cold
start came later, so the old cell's sequencers won, and a database then rejected the restored cell's lock holders instead of the stale ones.

`TestRestoredCellOutranksTheReturningOldCell` kills three voters under load, restores elsewhere, takes a lock, and restarts the old voters.
Before the change, the restored cell granted 1799583428115908, and the old one 1799583441277519 after a reboot. With its continuity records
the old cell continued its own counters and stayed lower, so only a reboot showed the fault.

**Decision.** A cell of generation g starts its counters at the clock plus g × 2⁴⁵, which is 407 days.

| Option | Result |
|---|---|
| Announce the replacement to the old voters | Does nothing while they are cut off, which is when both cells grant locks |
| A cold start adds a constant instead of using the clock | Two cold starts from one disk then repeat sequencers ([consensus-6](../bugs/consensus-6-cold-start-repeats-sequencers.md)) |
| A generation beside the offset of state format 5 | `--after-generation` would not carry a high floor, and the header, the continuity record and the peer status would each need a second number |
| **The generation is that offset, in units of 2⁴⁵** | One number orders restores and floors. No stored format changes: an offset of 2⁵² reads as generation 128. Chosen |
| A generation from the clock, so that blind restores are ordered too | Two restores a minute apart would need 407 days between their counters. 2⁵³ would last for 200 minutes |

The replica that creates the genesis chooses the generation, because only it has the reports of all founding replicas. `backup restore`
stores only its options. A first plan stored the generation itself, but for an earlier format that depends on the clock, so replicas
that were restored at different times could have differed and refused to form a cell.

**The limit.** A fixed limit of 200 generations would pass 2⁵³ in 2032, because the clock uses 0.9 generations a year. The limit
therefore follows the clock, and leaves one generation of room. It must not make a disaster unrecoverable, and `65b3af6` documents floors up to
2⁶², so an explicit `init --floor` lifts it. A copy does not raise the generation: a nightly restore test would otherwise reach the limit
through its continuity records in 200 nights.

**What it costs.** The clock alone used to order any two cells with default floors, as long as the earlier one stayed down. Now a cell that
sees no evidence can start lower than an earlier one: a restore of a file that is two generations old, or an empty cell after any restore.
Emptied data directories therefore inherit the generation of their continuity records. On new machines the inputs equal those of a
first restore, so no rule can tell the cases apart. [reboots-1](../bugs/reboots-1-offset-depends-on-the-state.md) thus remains and covers these
cases too. Its remedy is now one recorded number, instead of the highest sequencer in use.

**Tests.** `test/failure/recovery/generation_test.go` covers each source of evidence, the limit and `--copy`. `test/compatibility` restores
the backup file of each release beside a cold start of its data directory, and beside a running `65b3af6`. The simulator has no scenario,
because its checkers follow one cell and it has no backup files.
