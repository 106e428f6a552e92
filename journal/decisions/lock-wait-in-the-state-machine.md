# The HTTP lock wait is part of the state

**Problem.** An acquire with `wait_ms` was a transaction that the HTTP handler ran: acquire, wait, withdraw and abort, under IDs derived from the key, on
several replicas at once. Two faults remained. If the replica died, nothing ended the waiter, which took the lock long after its client's timeout. And an acquire
without a key that a partition had delayed took a free lock after its repeat ([history-1](../bugs/history-1-late-withdrawal.md)).

**Design (format 6).**

- The waiter stores its deadline on the lease clock, and its key. Whatever ends the wait replaces the stored result "queued" by the grant or the cause.
  All copies then send the same command, and no ID is derived.
- The handler still withdraws at its own timeout, because the lease clock is coarser than a `wait_ms` of 10, and stops in an outage.
- A disconnect stores `unavailable`, the one result that the next copy executes again.
- An acquire without an ID carries the index that its replica had applied on arrival. The state keeps, for 30 to 60 s, the index of each session's last such
  attempt on each lock, and refuses an acquire that arrived before it. A replica that merely lagged sends the acquire again, if its client is connected and has
  waited less than 1 s. That replaces the linearizable read before each wait.

| Rejected option | Reason |
|---|---|
| A disconnect does nothing | It is simpler, but the API promises that a disconnect removes the waiter |
| Every wait requires a key | It breaks programs that follow the released docs, and each result costs quota for 24 hours |
| One index for each session instead of each lock | A session that acquires k locks at once needs k rounds |
| A short lifetime of the gateway's ID | It narrows the window and does not close it, because a client may repeat at once |
| `slab.TimerHeap` for the deadlines | It keeps a timer until it is due, so 1,000 granted waits a second with `wait_ms` of 24 hours would keep 86 million |

**Limits.** A copy that is delayed before it reaches any replica has the bytes and the arrival time of a new request. No server can refuse it without a key.
The same held for a copy in the socket of a paused replica, in 10 of 12 tries while its connection stayed open, and in none of 12 after a close. history-1 therefore remains a known issue.
Until a cell has adopted format 6, waits have no deadline in the state, and a keyed copy that follows a timeout or a disconnect gets `cancelled`.

**Cost.** An HTTP acquire without an ID does two more lookups and one or two more writes in apply. Numbered acquires, which the libraries use, do none.

**Mistake.** The first version kept the key without copying it, and it pointed into the reused buffer of the log entry.

**A second mistake.** The handler took the format from its own state, so a replica that had just set its data aside sent a wait of format 5. In one run of `TestPromises`, a keyed wait there returned `lock_held`,
and its repeat `cancelled`. The handler now uses the format that the primary has announced, and asks again after a read if that is below 6.

**Tests.** `TestWaitOfAFailedReplicaEndsAtItsDeadline` and the three tests named `TestDelayed...WithoutKey...` in `internal/server/httpapi` fail on the previous code.
`internal/core/state/lock_wait_test.go` covers each end of a wait, also after a reopen.
