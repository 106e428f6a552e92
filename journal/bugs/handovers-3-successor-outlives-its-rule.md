# handovers-3: a shard is granted to a successor whose access rule was just removed

**Who found it.** The tester `handovers`.

**How it showed.** The owner released a shard within 200 ms after `acl rm` of its successor's rule, and the successor got it. That Python worker could not read its grants,
so the shard had no handler until its session ended.

**Cause.** The check of [guards-10](guards-10-grant-after-rule-removal.md) applies only to the claims of acquires. A successor's claim lasts until the planner's next round.

**Fix.** From state format 5 on, a successor that is no operator needs `lock` on its group's path at its turn, and is otherwise cancelled. The planner then gives
the shard to another worker. The tester proposed the claim's flag `needsRule`. That would check the shard's path, although a worker needs the group's to read its
grants, and would miss the successors from before the upgrade. The worker's record already says whether it is an operator.

**Cost.** The shard has no owner until the planner's next round. A grant just before the removal of the rule is still possible, and the worker may not see it.

**Test.** `TestSuccessorWhoseRuleWasRemovedIsNotGranted` in `internal/core/planner`. The tester's script passed 4 of 4 runs, and failed 2 of 3 without the fix.
