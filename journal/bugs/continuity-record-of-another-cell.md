# A member of another cell made a wiped cell lose its generation

**Symptom.** The data directories of a cell of generation 3 were deleted with their parent. A member of an unrelated cell then started
with the same `--runtime-dir`. After `init`, the first cell had generation 0, and granted a held lock at once with a lower sequencer.

**Cause.** To clean up after temporary cells, each start deleted the continuity records whose data directory had no parent. That rule
dates from when a record only verified a disk. A record now also carries the generation and the need for a grant delay. Two more
paths lost them: the start of a directory that had been moved, and a start that ended between the deletion and its first save.

**Fix.** A start deletes only the earlier records of its own data directory, and only after it has saved their successor. A record
that must no longer verify a disk gets the Raft ID 0 instead.

**Cost.** A cell that is deleted by hand leaves 4 KiB of tmpfs for each data directory until the next reboot. `lockcell dev` and
drills delete their own records. An expiry was rejected, because a generation has to outlast any timeout.

**Test.** `TestDataDirectoryKeepsItsGenerationAndGrantDelay` in `internal/storage/continuity`.
