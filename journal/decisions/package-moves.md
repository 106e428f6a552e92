# Applying the log needs no Raft member

**Problem.** `replica.Core` embedded the consensus node, and also held the checksums, the unconfirmed output, the group commit and
the lease clock. Nothing could follow the log without voting on it. One package, `wire`, held the messages of clients, of peers and of
the log, so the Go client compiled the consensus messages.

**Decision.**

| From | To | Content |
|---|---|---|
| `replica` | `apply` | Applying batches, the checksum history, and the output that waits for a confirmation |
| `replica` | `primary` | Group commit, lease clock, outage detection, credit, disk pressure and the format upgrade |
| `consensus` | `lag`, `logwire` | The lag monitor and the type of a committed entry, which subscribers share |
| `wire` | `peerwire`, `logwire` | The messages of members and of the log |
| `core/clientcore` | `clientcore` | The client's deterministic core |

The search for a second replica with the same checksum stayed in `replica`. A subscriber needs none of it, because it takes one
confirmed checksum from its parent.

**Rejected.** The client's core cannot move to `client/internal`, because the simulator drives it. Renaming `wire` to `clientwire`
would have lengthened lines in 46 packages, only for symmetry. Keeping the name has one cost: the generated decoders have a local
variable `wire`, so `scripts/generate.sh` gives that import an alias.

**Check.** The simulator hashes every message between replicas with its time. The sum over 200 seeds was the same before and after
the moves out of `replica`.
