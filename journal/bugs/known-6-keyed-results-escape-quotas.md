# known-6: the results of keyed requests escaped scoped quotas

**Found by** the list of known bugs.

**Symptom.** A team with a quota of 10 kB overwrote one empty file under new keys until the cell's quota was full. Another team could
then write nothing.

**Cause.** Results counted only against the limit of the cell.

**Fix.** From state format 5 on, in a cell with scoped quotas, one user's results may take half of the space that is neither used nor
left in a subtree's quota, and always a sixteenth of the cell's limit. The user is the principal or, without TLS, the outermost
subtree with a quota. Charging results to the subtree's own limit was rejected: every `lockcell put` has a key, so a quota that was
sized for its files would refuse their overwrites for a day.

**Cost.** Beyond its share, a user's keyed writes, acquires and session creations get `quota_exceeded`.

**Test.** `TestKeyedResultsOfOneTeamLeaveTheQuotaOfAnother`.
