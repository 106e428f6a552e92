# commands-2: above the storage quota, a guarded import could not shrink a file

**Found by:** the tester `commands`.

**Symptom:** `import --atomic --prune` failed with `quota_exceeded` although it only shortened a file.

**Cause:** The fix of known-16 gave the import a key, so that its repeat without the guard had the same ID. The result of a keyed
request needs storage quota.

**Fix:** The import uses an ID of the client's session again, and repeats the same request, which still has that ID.

**Test:** `TestGuardedImportShrinksAFileAboveTheStorageQuota`. `TestImportWithoutItsGuardKeepsTheRequestID` checks what the key
was for.
