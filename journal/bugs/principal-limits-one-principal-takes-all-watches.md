# principal-limits: one principal could take all watches, backups or access rules

**Who found it.** The tester `tenants`, as a lead.

**How it showed.** With `--max-watches 4`, four `lockcell watch` of one principal made every watch of another fail with `overloaded`. Two stalled backups
blocked those of all other principals.

**Cause.** The unit of fairness for watches, lock waits and backups is the connection. Each may take half of what is free, so a few take everything.

**Fix.** A fleet with one certificate must still be able to use the whole limit, and these calls need not end by themselves.

| Option | Decision |
|---|---|
| The [shares](../decisions/principal-shares.md) of ordinary requests | They queue a request until an earlier one ends, which a watch never does |
| Half of what is free for each principal | Halves the limit of a single fleet as soon as the rules name a second principal |
| A reserve above the limit | `--max-watches` would no longer bound memory, and the first principal would keep most |
| Preemption | Chosen. It acts only on a request that would have been refused |

If a permitted request would be refused, and the largest principal has at least two more calls of that kind than the caller's, the request is admitted.
If nothing is free, one call of the largest principal ends with `overloaded`, and releases its budget at once, because its client may be stalled.
The total never exceeds the limit. A principal without the permission preempts nothing. The largest principal is searched at most once in 100 ms.

**Cost.** At the limit, a watch or lock wait can end and has to resume, which the clients do on any replica. A preempted backup fails, and leaves the previous backup file.

**Access rules: open.** An administrator of a subtree can still create all 3,000 rules. A rule cannot be preempted, because that would remove a permission.
A reserve within the limit would refuse rules that a single team can have today, and the limit keeps the list of rules within one frame.
The cell warns with `acl_limit_near`, and an administrator of `/` can remove any rule.

**Test.** `preemption_test.go` in `internal/core/gateway`. `TestAdministratorOfASubtreeLeavesAccessRulesForAnother` is the expected failure.
