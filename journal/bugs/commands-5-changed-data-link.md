# commands-5: a changed `configmap/..data` stopped `mirror` at every start

**Found by:** the tester `commands`.

**Symptom:** After that link was removed, or restored as a directory, the mirror said that no mirror had created `configmap`.

**Cause:** Only an intact link identified that directory as the mirror's.

**Fix:** In the directory of a mirror, any entry named `..data`, or any link into it, does so too. `.lockcell-versions` alone does
not: an earlier release had no `configmap`, so the user may have created one. For the same reason, a regular file named
`configmap` is renamed and kept. One named `.lockcell-versions` is replaced. Before it writes, the mirror also restores the owner's
permissions on its directory, whose loss used to end it.

**Test:** `TestMirrorRepairsItsDataLinkAtStart`.
