# damage-4: bad sectors made a majority set its data aside

**Who found it.** It was a lead, which `integrity` reproduced with whole replicas on virtual time.

**How it showed.** Two of three voters each had one changed bit, or one unreadable sector, in the content of different files. After a read
of each file the cell had no majority and did not recover, although every record had two intact copies.

**Cause.** Only damage that the scrub or the state machine had found waited for the primary's permission. Any failed read stopped the file
store, and the supervisor then set the data aside. A client's retries lead it to one replica after another, and all replicas clean the same
partitions at about the same time, so latent damage tends to be found together.

**Fix.** A failed read no longer stops the store. A failed checksum or a bad sector counts as a damaged record, and any other read error
restarts the engine as before. Everything that relied on the stop now handles the error:

| Reader | After a failed read |
|---|---|
| Iterator | It ends with the error, also if unflushed records follow |
| Deletion in a flush | It is written, since the index cannot show that the key is absent |
| Merge, cleaning | It is abandoned, and skips that table or file until the next start |
| Mutation of a file | It takes the metadata from the content record |
| Sender of a snapshot | The transfer fails |

A replica that cannot open its state or log, apply an entry, or rewrite a file for a range deletion or at 1 GiB still sets its data aside at
once. It could not run on that data, and a majority of such replicas is outside the fault model.

**Cost.** The repair waits for a scrub of the primary. Meanwhile the damaged file keeps its garbage.

**Test.** `TestReadsOfDamagedSectorsOnAMajorityRepairOneVoterAtATime` in `internal/server`, `TestFlushThatCannotReadEarlierRecordsLosesNothing`
in `internal/storage/filestore`, and `TestDamagedValueIsCorruptAndLeavesTheOthersAvailable`, which replaces a test that required the stop.
