# exhaustion-3: a damaged partition grew until every voter set its data aside

**Who found it.** The tester `exhaustion`, with real processes.

**How it showed.** Every voter had one flipped bit in a file's content. After about 4,400 overwrites of neighboring files, all set their data
aside together. Small volumes filled with garbage that `lockcell rm` did not free.

**Cause.** Cleaning skipped a data file with a live record that it could not read. At 1 GiB a flush must rewrite the file, and failed.

**Fix.** A rewrite reads a large value that fails its checks from the device again, and copies the whole record with its old checksum.
Reads, scrubs, backups and receivers of snapshots still fail on that record, and the garbage is freed.

**Open.** The file still grows if the damage is in a table or a live sector is unreadable. A damaged table has unknown keys, so no copy could fail
for just those keys. Replacing an unreadable value would destroy data that the device may return later. Continuing the partition in a second
file needs a new manifest and snapshot format. These options were considered, and none was built.

**Test.** `TestCleaningCopiesADamagedValueAsDamaged` in `internal/storage/filestore`, and the expected failure
`TestCleaningFreesTheGarbageBesideADamagedTable`.
