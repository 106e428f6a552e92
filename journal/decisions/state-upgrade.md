# The upgrade to state format 3

Replicas stop at different applied indexes. If the new program applied its new rules to the rest of the old log, replicas
would disagree about the checksum of one entry and set their data aside. The rules therefore change at a committed entry.

- **A field, not an entry of its own.** The primary sets `state_format` in every entry until it has applied one. A separate
  entry would make requests wait for it, and would need a retry of its own after a failover.
- **The genesis says which format a cell starts in.** The first entry is not in the log, and a replica that never flushed its
  state applies it again from its identity. Without the field, such a replica of an old cell would start in format 3.
- **A header of format 2 keeps its layout**, so a test can compare every stored byte with what 6bbbd85 wrote for one log.

## Results after a change of the retention

Keyed results expired in order of creation, so one result with a retention of a year held back all later ones.

| Option | Why not |
|---|---|
| Keys in order of expiry | An iterator in the apply loop, and a migration of the existing queue |
| A bucket for each second | One more lookup and write for each keyed request |
| Move the blocking head to the tail | Rewrites a year of results every ten minutes |
| Apply the new retention to old results | Drops a result that was promised, so a retry could execute twice |

The queue is instead split wherever the order of expiry breaks, which costs one comparison for each result. The same
comparison runs in slices over a queue from before the upgrade, so a cell that is already blocked recovers.
