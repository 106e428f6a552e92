# space-1: setting the costs of shards was refused at a full quota

**Who found it.** `space`, from a tester's lead.

**How it showed.** With `max_stored_bytes` used up, a new cost got `quota_exceeded`, although administration always works (DM17).

**Cause.** Cordons, pins and disabled shards were exempt from the quota, but costs were not.

**Fix.** Costs have the same check. They share their records, and the limit of 65,536, with the disabled shards.

**Test.** `TestFullCellAcceptsCordonsPinsAndDisabledShards`.
