# space-2: a paused `backup save` blocked others beyond their timeout

**Who found it.** `space`, from a tester's lead.

**How it showed.** While one process held the lock `FILE.replacing`, another save to that file waited without a limit.

**Cause.** `flock` has no timeout.

**Fix.** The save polls the lock for `--timeout`, and `backup extract` for 10 minutes. It then fails and removes its partial file.

**Cost.** Of two overlapping saves to one file, one also fails if the other needs longer than that to verify the previous file.

**Test.** `TestSaveBesideAPausedSaveTimesOut` in `internal/storage/backup`.
