# clients-4: new clients do not follow the restore of a cell of 3a6293b

**Found by** the tester `clients`.

**Symptom.** Calls fail and mirrors stay stale until the client is restarted.

**Cause.** Since the fix of goclient-7, a client follows only a cell that names the client's cell as an ancestor. 3a6293b reports no
ancestors and no alias IDs, and its backup files lack the cell ID.

**Fix.** If either cell reports no alias IDs, the Go and Python clients accept other evidence: the new cell advertises the addresses of a
majority of the known voters, without which the old cell cannot serve. The survey still applies. The cell of goclient-7, at a former
address, does not qualify.

**Cost.** Until the upgrade, a client also follows a cell that is initialized again at the same addresses, as clients of 3a6293b do.

**Limit.** Such a restore at other advertised addresses gives the same answers as an unrelated cell, and needs a
[restart](../docs/discovery.md#one-cell) of the clients.

**Test.** `TestClientFollowsTheRestoreOfACellThatReportsNoLineage` in `internal/core/clientcore`, and
`test_voter_addresses_replace_the_ids_of_an_earlier_release` in Python.
