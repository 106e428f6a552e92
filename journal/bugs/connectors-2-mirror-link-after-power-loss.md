# connectors-2: a power loss removed the mirror's link

**Found by:** the tester `connectors`.

**Symptom:** On ext4 without a journal, `current` or `configmap/..data` was absent after most power losses.

**Cause:** The directory was synced, but not the inode of the new link. A journal orders the two; no system call syncs a link.

**Fix:** On ext2 and ext4, unless `/sys` shows a journal, the file system is synced before each of the two renames. A version then
also waits for the writes of other programs: 26 to 760 ms on a busy test machine. Other file systems are unaffected.

**Test:** `TestMirrorSurvivesAPowerLossWithoutAJournal`, which needs loop devices.

The `status.json` of a reported version could be lost on any file system, so the directory is now synced after it too
(`TestMirrorSurvivesAPowerLossWithAJournal`).
