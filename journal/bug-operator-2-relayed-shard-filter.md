# operator-2: `filter=unserved` returned the served shards

**Who found it.** `operator`.

**How it showed.** During the upgrade from `1753e31`, a lagging upgraded member answered with the wrong shards.

**Cause.** It relayed the read to an old primary, which ignored the unknown filter. Only mutations were checked against the state
format.

**Fix.** A listing with a filter needs format 4, and fails with `unavailable` until then. It and the quota listing are the only reads
that `1753e31` would misread.

**Test.** `TestReadsThatAnEarlierPrimaryWouldMisreadNeedFormat4` in `internal/protocol/wire`.
