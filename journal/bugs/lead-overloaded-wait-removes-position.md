# An overloaded `wait_ms` acquire removed an earlier queue position

**Found by** the tester `record`, as a lead.

**Symptom.** The request returned 429, which means no effect, but the session had lost the position that it had before.

**Cause.** The acquire resumed the earlier waiter. When the wait was refused, the withdrawal removed that waiter.

**Fix.** Such a request leaves the waiter and returns `outcome_unknown`, so its repeat has the same position.

**Test.** `TestOverloadedWaitKeepsAnEarlierQueuePosition` in `internal/server/httpapi`.
