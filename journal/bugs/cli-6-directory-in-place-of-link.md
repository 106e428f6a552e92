# cli-6: a directory in place of a link stopped `mirror` for good

**Found by:** the tester `cli`.

**Symptom:** After `tar -x` had replaced `current` with a directory, the mirror exited at every start, and the local content
stayed.

**Cause:** A link cannot be renamed over a directory.

**Fix:** Such a directory is first moved among the replaced versions, and removed after the retention. The same holds for
`status.json` and the links in `configmap`.

**Test:** `TestMirrorReplacesDirectoriesInPlaceOfItsEntries`, and two cases of `TestMirrorRepairsLocalChanges`.
