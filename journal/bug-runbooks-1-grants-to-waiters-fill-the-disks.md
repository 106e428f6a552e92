# runbooks-1: grants to queued waiters stopped a full cell for good

**Who found it.** The tester `runbooks`.

**How it showed.** On 256 MiB volumes, sessions queued for locks until acquires were refused. They then closed one after another. A majority
failed with ENOSPC, and again at each start.

**Cause.** Only new acquires were refused. Each grant to a waiter, and its release, adds the session's name and the value to the lock and
watch histories, which can take several times the space that is reserved for the deletion of the claim.

**Fix.** From state format 5 on, no waiter is granted a lock by an entry that refuses acquires. The lock gets the due timer that also continues a long queue
in a later entry, and those timers wait for the end of the pressure. The timer of a lock whose waiters have all left is deleted at once. Positions do not change, and no new
acquire overtakes a waiter. Cancelling the waiters was rejected, because a brief pressure would empty every queue.

**Cost.** While acquires are refused, a released lock stays free, and a shard whose move was in progress has no owner.

**Test.** `TestWaitersAreGrantedOnlyWhileAcquiresAreAccepted` in `internal/core/state`.
