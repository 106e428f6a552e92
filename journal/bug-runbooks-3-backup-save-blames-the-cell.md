# runbooks-3: `backup save` reported a full local disk as an unavailable cell

**Who found it.** The tester `runbooks`.

**How it showed.** The command repeated the download, exited with code 6 and advised `lockcell status`.

**Cause.** The client returns the error of its output as one that had no effect, which matches `ErrUnavailable`.

**Fix.** The command returns the error of the file by itself, so it exits with code 1 at once. A `save` that gets SIGKILL still leaves its `.partial` file.

**Test.** `TestBackupSaveDoesNotBlameTheCellForAFailedWrite` in `internal/cli`.
