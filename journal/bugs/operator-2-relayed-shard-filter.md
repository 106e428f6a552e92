# operator-2: `filter=unserved` returned the served shards

**Who found it.** `operator`.

**How it showed.** During the upgrade from `1753e31`, a lagging upgraded member answered with the wrong shards.

**Cause.** It relayed the read to an old primary, which ignored the unknown filter. Only mutations were checked against the state
format.

**Fix.** Before format 4, a member that would relay such a listing answers `unavailable`. Refusing it on every member was tried first, and
needlessly failed those that can answer it themselves. It and the quota listing are the only reads
that `1753e31` would misread.

**Test.** `TestReadsThatAnEarlierPrimaryWouldMisreadAreNotRelayed` in `internal/core/router`.
