# grants-1: shards were revoked for a grant that was then deferred

**Who found it.** The tester `grants`.

**How it showed.** A worker reported its preparations for a rebalance after acquires had become refused. The healthy owner released 32 shards, which had no owner until the space returned.

**Cause.** Since [runbooks-1](runbooks-1-grants-to-waiters-fill-the-disks.md) a waiter gets no lock while acquires are refused, but the revocation for a prepared successor did not check that.

**Fix.** While grants are deferred, the action `REVOKE` cancels a move for balance or for a pin. The planner begins it again once the disks have space. A leaving or cordoned owner is still revoked.

**Cost.** The successor prepares twice. A shard that was revoked before the refusals began still waits without an owner.

**Test.** `TestMoveForBalanceLeavesNoShardWithoutAnOwnerOnFullDisks` in `internal/core/planner`.
