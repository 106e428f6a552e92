# known-19: a guest that is paused with its clock trusts an ended lease

**Found by** the list of known bugs. **Open.**

**Symptom.** A client considers a lock valid that another one holds. With `--master-lease`, a deposed primary answers a stale read.

**Cause.** Both leases are measured on the clock that stopped.

**Why no fix exists.** Until its next message arrives, the resumed guest has the same memory and clock readings as one that was never paused.
It must answer alike in both histories, so it either trusts the lease in both, or asks a majority in both. Asking is what reads do by default, and what a
sequencer does for a lock. `--master-lease` is by definition the choice not to ask. [stopped-clocks.md](../decisions/stopped-clocks.md) has the rejected options.

**Tests,** as expected failures: `TestClientWhoseClockStopsNoticesTheLossOfItsLock` in `internal/server`, and
`TestMasterLeaseOfAPrimaryThatWasPausedWithItsClockServesNoStaleRead` in the simulation.
