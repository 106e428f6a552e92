# tenants-7: a waiter whose rule was removed was not told so

**Who found it.** The tester `tenants`.

**How it showed.** A waiting `lock` exited with code 1, not 8, and Python raised a plain `RejectedError`.

**Cause.** Since guards-10 the cell cancels such a waiter, and a cancellation has no cause.

**Fix.** A wait for which the session has no claim fails with `permission_denied` if its principal may not lock the path. A first version
let `lock` acquire again, which helped no other client. An HTTP acquire with `wait_ms` ends with the stored result of its
withdrawal, on which all its copies must agree, also after the rule has returned. The withdrawal therefore makes the same check. Its denial
counts toward the limits of denied results, beyond which the request ends with `outcome_unknown`.

**Test.** `TestLockReportsTheRemovalOfItsRuleDuringTheWait`, `TestEveryCopyOfAWaitReportsTheRemovalOfItsRule`, and the simulation's model.
