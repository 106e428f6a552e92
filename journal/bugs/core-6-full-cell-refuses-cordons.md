# A full cell refused `cordon` and `disable`

**Found by** the tester `core`.

**Symptom.** Both failed with `quota_exceeded`, although administration always works.

**Cause.** They were checked like writes.

**Fix.** From format 5 on, cordons, pins and disabled shards, whose numbers are limited, are refused only when the disks have no space
for a claim either.

**Test.** `TestFullCellAcceptsCordonsPinsAndDisabledShards`.
