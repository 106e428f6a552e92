# placement-4: `lock` exited with code 1 after its rule was removed

**Who found it.** The fixer `placement`, from a lead.

**How it showed.** A waiting `lock` whose principal had lost its rule exited with code 1, not 8.

**Cause.** Since guards-10 the cell cancels such a waiter, and a cancellation has no cause.

**Fix.** `lock` acquires again. The cell denies that, or queues it if the rule is back. Changing the result of the wait would let the copies
of a keyed HTTP request disagree.

**Test.** `TestLockReportsTheRemovalOfItsRuleDuringTheWait`.
