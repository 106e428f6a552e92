# cli-9: `lock` ended a healthy COMMAND with thousands of threads

**Found by:** the tester `cli`.

**Symptom:** Without a fault, a COMMAND with 4,000 threads or 1,000 processes got SIGTERM after 10 s, and `lock` exited with code
9.

**Cause:** The backlog of [cli-8](cli-8-supervisor-backlog.md): the supervisor had not yet read the renewed deadlines when the
first one passed.

**Fix:** That of cli-8.

**Test:** `TestSlowListingDelaysNoDeadline`, which requires that 1,000 instructions are received during one listing.
