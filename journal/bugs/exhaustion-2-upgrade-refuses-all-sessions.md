# exhaustion-2: a cell that reached state format 5 on exhausted disks admitted no session

**Who found it.** The tester `exhaustion`.

**How it showed.** After a rolling upgrade of a cell with 400 sessions and nearly full disks, every new session got `quota_exceeded`.

**Cause.** Only an entry that did not refuse growth set `BaseSessionCount`, so it stayed 0.

**Fix.** The upgrade sets it.

**Test.** `TestUpgradeOnExhaustedDisksLeavesTheAllowanceOfSessions`.
