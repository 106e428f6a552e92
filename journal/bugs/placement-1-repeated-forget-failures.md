# placement-1: the planner repeated a refused command without end

**Who found it.** The model that worked on `placement`, from a hint.

**How it showed.** In state format 4, five minutes after a group with failed shards had shrunk from 128 to 64, every plan had the same refused
`FORGET_FAILURES`.

**Cause.** The planner read the failures of the removed shards. They have no block, so it never saw that they were forgotten.

**Fix.** The view of a shard without a block is empty, as it is for a new primary. Such a record stays until the group grows, shrinks in
format 5, or is deleted.

**Test.** `TestFailureOfARemovedShardIsNotForgottenRepeatedlyInStateFormat4`.
