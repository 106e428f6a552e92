# handovers-3: a shard is granted to a successor whose access rule was just removed (open)

**Who found it.** The tester `handovers`.

**How it showed.** The owner released a shard within 200 ms after `acl rm` of its successor's rule, and the successor got it. That Python worker could not read its grants,
so the shard had no handler until its session ended.

**Cause.** The check of [guards-10](bug-guards-10-grant-after-rule-removal.md) applies only to the claims of acquires. A successor's claim lasts until the planner's next round.

**No fix was tried.** The tester proposes `needsRule` for the successor claims of workers that are not operators, in state format 5.

**Test.** `TestSuccessorWhoseRuleWasRemovedIsNotGranted` in `internal/core/planner` is the expected failure.
