# clients-2: a delayed acquire ended its own repeat with `cancelled`

**Found by** the tester `clients`.

**Symptom.** A client sent an acquire with `wait_ms` and no key to a partitioned backup, disconnected, and repeated it on the primary.
When the partition ended, the repeat failed with `cancelled`.

**Cause.** The first acquire took over the waiter of the repeat, and withdrew it. Since the fix of record-2, the repeat does not join again.

**Fix.** A wait without a key starts with a read. That waits out the partition in place of the acquire, and ends when the client
disconnects. Joining again was rejected, because the repeat cannot tell this withdrawal from a cancellation by its session.

**Cost.** One linearizable read for each acquire with `wait_ms` and no key.

**Limit.** If the partition begins between that read and the acquire, or the replica does not notice the disconnect, the limit of
history-1 still applies. The repeat then correctly reports that the session no longer waits.

**Test.** `TestDelayedWaitOfADisconnectedClientKeepsTheWaiterOfItsRepeat` in `internal/server/httpapi`.
