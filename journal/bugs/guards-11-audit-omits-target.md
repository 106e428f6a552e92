# guards-11: audit records omitted what was changed

**Who found it.** `guards`.

**How it showed.** The record of a cordon by label had no label, and that of a disabled shard no index.

**Cause.** The description knew only the actions of format 3.

**Fix.** It has the label, the index and the costs.

**Test.** `TestGroupChangeNamesItsTarget` in `internal/server/audit`.
