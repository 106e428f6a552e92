# One changed bit in a key gave stale reads

**Found by** the tester `durability`.

**Symptom.** One bit of the key of a file's newest content record changed before its flush. The replica served the previous content, also of a deleted file.

**Cause.** A read compared the file's two records only if the first was absent or had no checksum. An outdated record has a valid one.
Listings and mirrors had the same mistake: they compared only the keys.

**Fix.** Every read, listing and mirror update compares the metadata of both records. A listing reads only the first bytes of each content record.

**Cost.** A read takes two lookups instead of one, and a read of metadata alone now reads the content record. A listing takes one small read for each file
whose content record has over 96 bytes. Not measured.

**Test.** `TestReadOfAnOutdatedFileRecordFails`.
