# disks-5: keyed deletes escaped the share of results

**Found by** the tester `disks`.

**Symptom.** One team created files without a key and deleted them with one. Another team's first write got the cell's `quota_exceeded`.

**Cause.** A delete is never refused, and its result was charged to the cell's quota even beyond its user's share.

**Fix.** Beyond the share, the result is stored outside the quota, for the same time.

**Cost.** Those results use disk space that only their retention and the limits of [exhausted disks](storage-5-refused-writes-fill-the-disks.md) bound.
At first they also used up their user's limit of refusals. They now have an account of their own.

**Test.** `TestKeyedDeletesOfOneTeamLeaveTheQuotaOfAnother` in `internal/core/state`.
