# python-1: acknowledged writes went to another cell

**Found by** the tester `python`.

**Symptom.** A replica of a new cell started at a stopped replica's address, and `init` followed. Running clients wrote to the new
cell, and its answers expired their sessions.

**Cause.** The client accepted a connection to a replica without a cell ID, and never checked it again. No request named its cell.

**Fix.** A replica without a cell ID counts as unreachable, and every request has the header `Lockcell-Cell-Id`, which also
protects a client behind a proxy. A mutation, a session and a watch are bound to the cell in which they began. The cost is that
the first mutation of a client that was idle during a restore fails.

**Test.** `test_connection_to_an_uninitialized_replica_leads_to_no_other_cell` and
`test_restore_ends_open_calls_sessions_and_watches` in `clients/python/tests/test_cell_identity.py`.
