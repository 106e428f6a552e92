# history-1: a late withdrawal removed the waiter of a later acquire

**Found by** the tester `history`.

**Symptom.** A backup was cut off while it served an acquire with `wait_ms`. The client went on elsewhere and joined
`/v1/lock-queue`. After the partition its position was gone, and a later waiter got the lock.

**Cause.** Without a key, or after an unknown outcome, the withdrawal named no acquire, so it removed whichever waiter the session
had. The replica retries it for up to 105 s. If the acquire was delayed too, it resumed the later waiter and so made it its own.

**Fix.** `CancelAcquire` has the optional field `waiter_id`, which state format 5 compares with the waiter's acquire. Without a
key it is the ID that the gateway assigned. A numbered waiter has a flag in its record and keeps its acquire when another resumes
it, which costs each claim 8 bytes of memory. A copy whose client has disconnected starts no further attempt. The old behavior
remains until all members are upgraded.

A random key for each wait would have stored its result for 24 hours, against the quota. `acquire_id` cancels an acquire that has
not arrived, which a keyed repeat would read as a timeout.

An acquire that is itself delayed, and that no copy with the same key has decided, can still take a free lock or resume and end an
unnumbered wait. A request that waited in a socket cannot be told from a new one, which must do both:

| The cell sees | With a delayed copy | With the same log |
|---|---|---|
| Acquire, release, acquire | The last is the abandoned first copy, and must take nothing | The client takes the lock a second time |
| A waits, B resumes that wait, B disconnects | B is the abandoned first copy, and A must keep waiting | A's replica has died, B is its repeat, and the waiter must be removed |

Letting B undo only its own effect would therefore leave a waiter after every such failover, which is the more common history.

**Test.** `TestWithdrawalWithoutKeyKeepsTheWaiterOfALaterRequest`,
`TestWithdrawalAfterUnknownOutcomeKeepsTheWaiterOfALaterRequest` and `TestDelayedWaitKeepsANumberedQueuePosition` in
`internal/server/httpapi`. `TestDelayedCopyOfAWaitWithoutKeyAcquiresNothing` is the expected failure.
