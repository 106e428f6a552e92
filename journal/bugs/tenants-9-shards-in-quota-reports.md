# tenants-9: `quota show` and `status` omitted the shards of groups

**Who found it.** A review of the quotas.

**How it showed.** `max_lock_claims` also limits the shards of groups, but `quota show` listed 0 claims for groups without workers, and
`status` had no condition before `shards create` was refused (OP3).

**Cause.** Only the check of a group's growth counted the shards.

**Fix.** The list of quotas has the shards of the cell and of each quota, with its limit or share, in new optional fields. They are counted in
one pass over the groups. `quota show` prints them, `scoped_quota_near` covers them, and `shard_quota_near` is the cell's warning. The table of
the status page and the Go and Python types do not have them. Only the text of a refusal reports the limits of groups, cordons, pins and costs.

**Test.** `TestQuotaShowAndStatusIncludeTheShardsOfGroups` in `internal/cli`.
