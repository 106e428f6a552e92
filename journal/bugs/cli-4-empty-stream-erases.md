# cli-4: an empty `/dev/stdin` erased a file

**Found by:** the tester `cli`.

**Symptom:** `false | lockcell put P /dev/stdin` and `lockcell put P <(false)` emptied the file without `--allow-empty`.

**Cause:** The guard recognized standard input only as an absent FILE or `-`.

**Fix:** It applies to every FILE that is not regular or is standard input. The name `/dev/null` is exempt, since no failed
command leads to it.

**Test:** `TestEmptyStreamWithAFileNameErasesNothing`.
