# operator-5: a voter that was added again hid the lost writes

**Who found it.** `operator`.

**How it showed.** After an accepted loss, the voter with the only copy was removed and added again. It reported no `writes_lost`, and
put the copy in data that may be deleted.

**Cause.** Only heartbeats and appends revealed a conflict, and a removed voter gets neither. It first learned that its Raft ID was
replaced, which is an ordinary data loss.

**Fix.** A status that carries a membership also carries the positions of the cold starts, and its receiver compares its log with them
before it takes the membership.

**Test.** `TestRemovedVoterKeepsTheLostDataWhenItIsAddedAgain` in `test/failure/recovery`.
