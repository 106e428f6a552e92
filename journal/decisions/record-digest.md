# Finding and repairing damaged records

**Problem.** The replicated checksum covered the effects of entries, and Pebble's checksums cover blocks. A bit that changes
between the two, as by a memory error before a flush, was covered by neither. With one bit of a key changed, a replica
answered "not found" for ever, and snapshots and backups copied the record. With one bit of content changed, every replica
that read it discarded its data at once. `test/failure/integrity` has these inputs.

## What to verify against

The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| A log entry at which all replicas hash their whole state and compare | An offline `extract` or `verify` has nobody to compare with, and each snapshot would make every replica read everything |
| A checksum in every record | Misses a lost or outdated record, and the upgrade would rewrite all data |
| A sum of record hashes, updated when the write buffer is drained | Misses damage in the buffer, and needs a Pebble lookup for every written key |
| A sum of record hashes for each kind, updated by `Apply` | Chosen |

A sum needs the hash of the record that a write replaces:

- Leases, claims and session results keep it in their structures in memory. That is why hashes have 32 bits: `session` fills
  two cache lines exactly, and had room only after its extension epoch was halved. A generic map from key to hash would have
  cost a cache miss for each renewal.
- File metadata and history heads were just read, so the lookup hits a cache. The expiry of a retained result and every eighth
  event of a lock's history pay one real lookup.
- Content records have no sum of their own. They repeat the metadata record, which has the content's checksum, so the two kinds
  must have equal sums. An overwrite reads no old content, and the upgrade reads none either.
- The histories are dropped by range. A second sum for the newest segment makes that constant work.

The digest is stored in a record whose hash also covers the header, and so the replicated checksum. Mixing the sums into that
checksum at every entry was rejected. It would add nothing, since both come from the same writes, and it would turn a damaged
record that is being overwritten into a divergence.

## The upgrade

`Open` derives the digest of a state in format 2, in parallel by kind. With a million files of 256 bytes that took 0.36 s, and a
full verification 1.2 s (one run of `BenchmarkDigest` on a busy machine). Deriving it in the upgrade entry would stall the applier of
all replicas at once, just after their election. The entry only mixes the sums into the checksum, which exposes old damage in a
minority. It leaves out two groups:

- **Files.** The previous version could spread a damaged key to three of five replicas, which would then outvote the two intact
  ones. Each replica can check its files alone, by their two records and their count.
- **Results.** Their error texts depend on the version that stored them. Old damage in one stays unnoticed until it is replayed.

## Reads

File and watch records have a 31-bit checksum of their key and fields. It is recognized by the record's length, so old records
need no rewrite; for an old file, and for an absent one, a read compares the two records instead. A listing moves a second
iterator over the content keys. The first version lacked that, and silently omitted a file whose key had left the listed range.
A replayed result is mixed into the checksum, so a damaged one makes the replica diverge, and
[it does not answer](confirmed-answers.md).

Only the scrub finds a lost watch record, damage in the lock history, and damage to stored locks or sessions that arises while
the replica runs; the last affects listings, since decisions use the copy in memory. A checksum in those records would need a
marker that their format has no room for, and would still miss a loss.

## Who may discard data

A read that met damage used to stop `Apply`, which set the data aside. The scrub asked `check-stop` first, but two replicas
could both pass that check, and it did not show that any intact copy existed. Now damage is only reported. The primary permits
a discard after it has scrubbed itself, for one voter at a time, and a damaged primary transfers its role. With the same record
damaged everywhere, the role passes once through all voters, and nobody discards anything.
The simulation found that the first version never withdrew a permission: a backup that was repaired before it had used one
blocked all other repairs for the term.

`Open` also only reports a mismatch with the digest. If it failed instead, a bug in the digest would make all replicas discard
their data at the next restart. A replica that cannot decode its header, sessions or locks still sets its data aside at once: it
cannot run. For a majority, that takes the same number of independent faults.

## Not measured

The cost in `Apply`, reads and listings. `BenchmarkRequests` and `BenchmarkSteadyState` in `internal/core/state` measure it.
