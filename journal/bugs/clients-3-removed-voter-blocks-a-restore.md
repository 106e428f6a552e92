# clients-3: a removed voter that still ran kept Python clients from a restored cell

**Found by** the tester `clients`.

**Symptom.** After a restore, every call raised `UnavailableError` until the removed member was stopped.

**Cause.** The client never forgot a learned member, and took its answer for that of a voter of the old cell.

**Fix.** Discovery forgets the members that a ready replica no longer lists. For a client that has been idle since the removal, a learned
member that is not ready and is missing from its own list does not count either.

**Test.** `test_removed_voter_blocks_no_successor` in `clients/python/tests/test_lineage.py`.
