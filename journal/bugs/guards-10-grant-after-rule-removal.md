# guards-10: a waiter was granted a lock after its rule was removed

**Who found it.** `guards`.

**How it showed.** A queued waiter got the lock, ahead of a permitted one, after its principal had lost its only rule.

**Cause.** Rules were checked only at the acquire.

**Fix.** From state format 5 on, a waiter records whether its caller needs a rule. At its turn it is then checked again, and is
cancelled if it fails. A waiter that queued before the upgrade is not checked, because nothing shows whether it is an operator's.

**Test.** `TestWaiterWhoseRuleWasRemovedIsNotGranted` in `internal/core/state`. The simulation's model checks every grant to a waiter.
