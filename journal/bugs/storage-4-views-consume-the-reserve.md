# storage-4: beside a paged read, deletions consumed the reserve

**Found by** the tester `storage`.

**Symptom.** While clients paged through a tree, deleting 43 MiB lowered the free space from 56 to 2-5 MiB. Acquires were refused, and
further deletes failed every replica with ENOSPC.

**Cause.** A view keeps replaced files open, so each rewrite took space and freed none. Cleaning allowed for that only during snapshots.

**Fix.** The store counts removed files that are still open, whoever holds them: a tree read, a backup or the scrub. While there is
one, a rewrite must leave the space of deletions and three quarters of the reserve. A replica that refuses writes also releases the
views of tree reads then. Those reads continue at a later revision, which costs them time.

**Test.** `TestCleaningBesideAViewLeavesTheReserve`.
