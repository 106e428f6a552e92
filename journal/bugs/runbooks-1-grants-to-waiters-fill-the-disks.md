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

**A burst of grants.** One close can start the grants to 20,000 waiters, which add almost nothing to the log, so only the periodic measurement saw them. With that measurement eight times
rarer, which stands for a faster machine, all three replicas failed on 256 MiB volumes. While space is low, the growth of the unflushed state now causes a measurement too, and the same run kept 5.7 MiB.
At the usual period, on a loaded machine, it made no difference (4.4 and 6.3 MiB). Both programs deferred grants only on exhausted disks. The test is `TestGrantsToWaitersCauseAMeasurementOfLowSpace`.

**Failed attempt.** Deferring grants only on exhausted disks would let a standby take over for longer. That threshold has no hysteresis, so the grants can resume after each compaction. With the script above,
one replica then failed with ENOSPC and did not start again. The bursts also took 27 MiB, more than that threshold leaves on 1 GiB. The change was not kept.
That run preceded the second fix of [grants-4](grants-4-deferred-grants-overrun-the-disks.md), which may have been its cause.
