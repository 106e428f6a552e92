# operator-4: of two overlapping saves, the older replaced the newer

**Found by** the tester `operator`.

**Symptom.** Two `backup save` commands for one file overlapped, and the later one ended first. Both exited 0, and the file went back
from log index 52 to 41.

**Cause.** `SaveFile` compared the new backup file with the one that it had read before the download.

**Fix.** It reads the existing file again, compares and renames under an `flock` on `FILE.replacing`. Locking the file or its directory
would deadlock a job that runs under `flock FILE`. The cost is a second read of the existing file. `extract` shares the code.

**Test.** `TestOverlappingSavesKeepTheMostCurrentBackupFile`.
