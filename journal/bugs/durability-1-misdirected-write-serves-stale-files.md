# A misdirected write made a replica serve replaced content

**Found by** the tester `durability`.

**Symptom.** The disk wrote one 4 KiB block of a data file over another. Reads of some files returned their previous content.

**Cause.** A record's checksum is valid at any offset. A lookup took a record of another key for a hash collision, and continued in the older tables.

**Fix.** A lookup accepts another key's record only if the hash index has that key at that offset, and any record only if its kind matches
the slot. A scan checks that keys ascend and lie within the bounds of the block index.

An older record of the same key passes these checks. The state finds it like any other outdated record: a read
[compares the file's two records](durability-3-changed-key-serves-stale-file.md), and an entry that uses it gets no confirmation.
A checksum seeded with the offset was rejected: it would protect no existing file, and the previous release could not read such snapshots.

**Cost.** Two key comparisons for each scanned record; not measured. The format is unchanged.

**Test.** `TestMisdirectedWriteGivesNoReplacedValue`.
