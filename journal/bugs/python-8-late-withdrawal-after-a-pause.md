# python-8: a paused replica removed a later queue position

**Found by** the tester `python`.

**Symptom.** A backup was paused while it served an acquire with `wait_ms`. The client left the queue and joined it again on
another replica. When the backup resumed, the poll returned `cancelled`.

**Cause.** That of [history-1](history-1-late-withdrawal.md).

**Fix.** The same: a withdrawal removes only the waiter of its own acquire.

**Test.** `TestWithdrawalWithoutKeyKeepsTheWaiterOfALaterRequest` in `internal/server/httpapi`.
