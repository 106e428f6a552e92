# known-20: a majority waits for an operator after a reboot or a dispute

**Found by** the list of known bugs. **Open.** The full disk has [its own entry](known-20-full-replica-does-not-relay.md).

**Symptom.** Three of five voters run and serve nothing, until another starts or an operator confirms a disk or a state.

**Why no fix exists.** In each case, two histories give the running replicas the same disks and messages.

| Case | Serving is right if | Serving is wrong if |
|---|---|---|
| A, B and C run, and C has rebooted | They have every write | C, D and E acknowledged one more, and C's disk was reverted |
| A and B disagree, and no third can apply the entry | The chosen state is the correct one | It is the diverged one |

One reverted disk and one divergence are within the fault model, so the cell waits. Telling the first two apart needs storage that survives a reboot
and cannot be reverted, which a replica cannot assume. An operator whose disks are never reverted can pass `--always-confirm-disk`.

**Tests,** as expected failures: `TestRebootedMajorityServesWithoutAnOperator` in `internal/server`, and
`TestMajorityEndsADisputeWithoutAnOperator` in the simulation.
