# clients-4: new clients do not follow the restore of a cell of 3a6293b (open)

**Found by** the tester `clients`.

**Symptom.** Calls fail and mirrors stay stale until the client is restarted.

**Cause.** Since the fix of goclient-7, a client follows only a cell that names the client's cell as an ancestor. 3a6293b reports no
ancestors and no alias IDs, and its backup files lack the cell ID.

**Why it is open.** Such a cell gives the same answers as an unrelated one. To follow it without evidence would bring back the two shard
owners and the lost write of goclient-7. The [restart](../../docs/operations/discovery.md#one-cell) is an upgrade step instead.

**Failed attempt.** ec63ba8 followed a cell that advertised the addresses of a majority of the known voters. That sent writes to an
unrelated cell ([balancers-1](balancers-1-unrelated-cell-with-the-same-addresses.md)), and was removed.

**Test.** `TestClientFollowsTheRestoreOfACellThatReportsNoLineage` in `internal/clientcore` is the expected failure.
