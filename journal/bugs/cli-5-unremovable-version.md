# cli-5: an unremovable version stopped `mirror` for good

**Found by:** the tester `cli`.

**Symptom:** After `chmod -R a-w DIRECTORY/current/`, the mirror exited at the end of the retention, and at every later start.

**Cause:** A failed removal of an old version was fatal, as was a failure to set its replacement time.

**Fix:** The mirror restores the owner's permissions on the directories and tries again. It reports what remains, once for each
process, and continues. A failed write of `status.json`, which a local change can cause too, leads to a repair before it is fatal.

**Test:** `TestUnremovableVersionDoesNotStopTheMirror`.
