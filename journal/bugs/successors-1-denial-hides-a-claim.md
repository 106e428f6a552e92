# successors-1: after the removal of an access rule, the repeat of an acquire hid its grant

**Who found it.** The tester `grants` suspected it from the code, and a test on a real replica confirmed it.

**How it showed.** A session held a lock through an HTTP acquire without a key, and its principal then lost its rule. The repeat, which the manual prescribes
after a lost response, got `permission_denied` instead of `already_held`. Such a client holds the lock unknowingly until its session ends. The repeat of a wait
was denied too, and its waiter stayed, to be granted if the rule returned.

**Cause.** `execute` checked the permission before it looked for the session's claim.

**Fix.** From state format 5 on, an acquire without a client's request ID needs no permission if the caller's own session, with its secret, already has a claim on the lock.
It adds no claim, a waiter is still cancelled at its turn, and a cancellation already reported the same sequencer without a permission.
Keyed and numbered acquires are denied as before: their repeats get the stored result, and new keys would let a principal without a rule use the storage quota.

**Test.** `TestRepeatedAcquireWithoutAKeyReportsItsClaimAfterTheRemovalOfItsRule` in `internal/server/httpapi`.
