# commands-4: `import --atomic --prune` failed beside ephemeral heartbeats

**Found by:** the tester `commands`.

**Symptom:** At 700 writes a second to ephemeral files below PATH, 2 or 3 of 10 imports exited with code 4.

**Cause:** The guard of known-16 counted every change below PATH, and each of 50 attempts met one.

**Fix:** With the optional field `covers_permanent_files`, the guard counts only the files of the import and those that are now
permanent, as the command does. Ignoring all ephemeral files would have missed one that replaced a file of the import. An import
with over 16,384 unchanged files cannot list them. With `inverts_path_hashes` it lists the files that may change instead: the others of
its listing, and those that failed an attempt.

**What remains:** Such an import still runs out of attempts if each of 50 meets a write to a file that it has not listed: a new ephemeral file, or one of over
16,384 others. It then changes nothing, and exits with code 4. An event does not say whether it replaced a permanent file, so the guard cannot ignore it
without a list. `TestAtomicImportOfMoreFilesThanAGuardCanList` has the expected failure.

**Test:** `TestAtomicImportWithAnEphemeralWriteBeforeEachAttempt` and `TestAtomicImportOfMoreFilesThanAGuardCanList`.
