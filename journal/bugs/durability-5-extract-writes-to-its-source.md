# durability-5: `backup extract` wrote to the survivor's directory

**Found by** the tester `durability`.

**Symptom.** It failed on a read-only or full file system, and raised the directory's version, so that the replica's own release refused it.

**Cause.** It opened the source as a replica does, and copied only the state.

**Fix.** `datadir.OpenCopy` copies the files and opens the copy. If the lock file cannot be written, it takes a shared lock.
The cost is temporary space for the log too.

**Test.** `TestExtractChangesNoFileOfTheSource`.
