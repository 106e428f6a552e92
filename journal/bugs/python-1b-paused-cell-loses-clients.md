# python-1b: a pause of its cell moved a client to another cell

**Found by** the tester `python`.

**Symptom.** An unrelated cell answered at one of the endpoints. After a pause of 3 s, half of the clients wrote to that cell and
refused their own.

**Cause.** The client took 0.7 s of silence for proof of a restore.

**Fix.** As in the Go client, the new cell must name the client's cell or one of its ancestors as an ancestor, be ready at a
configured endpoint, and be the only such cell, and no known member may still answer for the old cell. The cost is that clients
must be restarted after a cell was wiped and initialized without a backup file, or restored by an earlier release.

**Test.** `test_outage_moves_no_client_to_an_unrelated_cell` and `test_restored_copy_replaces_no_cell_that_still_answers` in
`clients/python/tests/test_cell_identity.py`, and `test_lineage.py`.
