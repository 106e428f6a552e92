# operator-3: a quota read looped in an old primary

**Who found it.** `operator`.

**How it showed.** One `GET /v1/quotas` during the upgrade from `1753e31` timed out, and then delayed the relayed reads of that primary
without end.

**Cause.** The old primary did not know the operation, and relayed it to itself.

**Fix.** As for [operator-2](operator-2-relayed-shard-filter.md): the read is relayed only from format 4 on.

**Test.** `TestReadsThatAnEarlierPrimaryWouldMisreadAreNotRelayed` in `internal/core/router`.
