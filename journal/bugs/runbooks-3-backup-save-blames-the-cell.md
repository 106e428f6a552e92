# runbooks-3: `backup save` reported a full local disk as an unavailable cell

**Who found it.** The tester `runbooks`.

**How it showed.** The command repeated the download, exited with code 6 and advised `lockcell status`.

**Cause.** The client returns the error of its output as one that had no effect, which matches `ErrUnavailable`.

**Fix.** The command returns the error of the file by itself, so it exits with code 1 at once.

**Test.** `TestBackupSaveDoesNotBlameTheCellForAFailedWrite` in `internal/cli`.

## The file of a killed command

A `save` or `extract` that got SIGKILL left its `.partial` file for good. Each command now locks its own, and first removes the unlocked ones of
the same FILE. No command has reported those as saved. An unnamed file (`O_TMPFILE`) would also cover changing names, but it needs `/proc`, hard
links and a fallback for NFS, and a failed link would lose a finished download.

**Cost.** An overlapping `save` of an earlier release takes no such lock, so it fails with an error. A killed `extract` still leaves its copy
of the data, `lockcell-extract-*`.

**Test.** `TestSaveRemovesOnlyThePartialFilesOfKilledSaves` in `internal/storage/backup`.
