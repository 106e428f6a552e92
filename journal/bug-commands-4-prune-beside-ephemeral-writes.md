# commands-4: `import --atomic --prune` failed beside ephemeral heartbeats

**Found by:** the tester `commands`.

**Symptom:** At 700 writes a second to ephemeral files below PATH, 2 or 3 of 10 imports exited with code 4.

**Cause:** The guard of known-16 counted every change below PATH, and each of 50 attempts met one.

**Fix:** With the optional field `covers_permanent_files`, the guard counts only the files of the import and those that are now
permanent, as the command does. Ignoring all ephemeral files would have missed one that replaced a file of the import. An import
with over 16,384 unchanged files cannot list them, and still counts every change.

**Test:** `TestAtomicImportWithAnEphemeralWriteBeforeEachAttempt`.
