# history-1: a late withdrawal removed the waiter of a later acquire

**Found by** the tester `history`.

**Symptom.** A backup was cut off while it served an acquire with `wait_ms`. The client went on elsewhere and joined
`/v1/lock-queue`. After the partition its position was gone, and a later waiter got the lock.

**Cause.** Without a key, or after an unknown outcome, the withdrawal named no acquire, so it removed whichever waiter the session
had. The replica retries it for up to 105 s.

**Fix.** `CancelAcquire` has the optional field `waiter_id`, which state format 5 compares with the acquire that last queued the
waiter. Without a key it is the ID that the gateway assigned. A request whose waiter another has taken over returns
`outcome_unknown`, because the session still waits. A copy whose client has disconnected starts no further attempt. The old
behavior remains until all members are upgraded.

A random key for each wait would have stored its result for 24 hours, against the quota. `acquire_id` cancels an acquire that has
not arrived, which a keyed repeat would read as a timeout.

A related lead has no fix: an unkeyed acquire that is itself delayed can take a free lock after its repeat was released. A request
that waits in a socket cannot be told from a new one without an ID.

**Test.** `TestWithdrawalWithoutKeyKeepsTheWaiterOfALaterRequest` and
`TestWithdrawalAfterUnknownOutcomeKeepsTheWaiterOfALaterRequest` in `internal/server/httpapi`.
