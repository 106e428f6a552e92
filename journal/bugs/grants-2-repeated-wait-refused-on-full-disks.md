# grants-2: the repeat of a wait was refused on full disks, and its waiter stayed

**Who found it.** The tester `grants`.

**How it showed.** An HTTP wait without a key lost its replica while acquires were refused. Its repeat got `quota_exceeded`, but the waiter stayed and later held the lock unknowingly.

**Cause.** `checkDiskPressure` refused every acquire, also one of a session that already has a claim on the lock.

**Fix.** From state format 5 on, such an acquire gets the same answer as on disks with space. It adds no claim and no event.

The removal of an access rule hid a claim in the same way: see [successors-1](successors-1-denial-hides-a-claim.md).

**Test.** `TestRepeatedAcquireIsNotRefusedForDiskSpace` in `internal/core/state`.
