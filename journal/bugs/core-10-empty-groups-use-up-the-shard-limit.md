# One principal's empty groups blocked all others

**Found by** the tester `core`.

**Symptom.** `shards create` failed with "max_lock_claims is 2000000" while no claim was in use.

**Cause.** That of [guards-5](guards-5-groups-escape-scoped-quotas.md).

**Fix.** The same. The error now also says that the limit counts the shards of all groups.

**Test.** `TestPrincipalQuotaLimitsTheShardsOfItsGroups`.
