# cli-7: no repair while a state was skipped

**Found by:** the tester `cli`.

**Symptom:** While the cell had a state that no file system holds, the mirror neither repaired its copy nor repeated a failed
COMMAND.

**Cause:** It kept only the newest snapshot, so it had nothing to compare the copy with.

**Fix:** It also keeps the snapshot of the current version, with its old revision and confirmation time. A mirror that starts
during such a state has none, and leaves the copy as it is.

**Test:** `TestMirrorRepairsAndRepeatsCommandWhileItSkipsAState`.
