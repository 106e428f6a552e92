# A snapshot copied a damaged hash index

**Found by** the tester `durability`.

**Symptom.** One bit of a hash slot changed during a flush, and that replica later sent a snapshot. Two replicas then missed the same file
and confirmed each other: a create of the existing file was acknowledged and lost. If the bit changed after the bucket's checksum, both set their data aside at once.

**Cause.** A snapshot sends the files byte for byte. The scrub and the receiver verified the file's checksum and an ordered scan, and neither reads a bucket.

**Fix.** The pass that computes a file's checksum now also builds each table's block index and hash index from its records, and compares
the bytes. It checks the order of the keys and their partition, which covers the manifest's hash seed and bounds. A lookup of each key was
rejected: it needs a second pass, stops the store at a bad bucket, and can index out of range or loop in a damaged index.

`backup extract` runs the same check, and would have refused a last copy whose records are all intact. It rebuilds the indexes of its temporary copy instead.

**Cost.** One hash and one checksum for each record in a scrub or snapshot; not measured. The files are unchanged, but the construction of
the indexes is now part of their format.

**Tests.** `TestScrubFindsEveryChangedBitOfAnIndex`, `TestScrubFindsManifestFieldsThatHideKeys`, `TestExtractRebuildsADamagedIndex`.
