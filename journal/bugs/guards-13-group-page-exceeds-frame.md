# `shards show` never succeeded for a large group

**Found by** the tester `guards`.

**Symptom.** It exited with 6 after about 21 evicted connections.

**Cause.** That of [core-7](core-7-group-page-exceeds-frame.md).

**Fix.** The same.

**Test.** `TestEveryPageOfAGroupFitsAFrame`.
