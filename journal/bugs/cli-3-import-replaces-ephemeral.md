# cli-3: `import` replaced a live ephemeral file

**Found by:** the tester `cli`.

**Symptom:** A file that a session created during an import was overwritten, and outlived the session.

**Cause:** Only the plan checked for ephemeral files. The writes of an import without `--atomic` had no conditions.

**Fix:** Each write requires that its file is as listed. An import now exits with code 4 beside any concurrent change to a file
that it writes, and can be run again. A fenced batch has 127 files instead of 128.

**Test:** `TestImportKeepsAnEphemeralFileThatIsCreatedAfterItsListing`.
