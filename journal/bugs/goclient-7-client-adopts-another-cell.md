# A running client moved to an unrelated cell

**Found by** the tester `goclient`. The tester `python` found the same mistake in the Python client.

**Symptom.** A cell had moved to new voters, and another cell started at a former address. 1.7 s into a partition of the voters, a worker
adopted the other cell. Four of four shards had two owners, and an acknowledged write was absent from the cell.

**Cause.** The client took the silence of its configured endpoints as proof of a restore, and ignored its connections to learned voters.

**Fix.** A client changes its cell only on [evidence](../../docs/operations/discovery.md#one-cell). A backup file carries the IDs of its cell and of that cell's
ancestors, a restore passes them to the genesis of the new cell, and every gateway reports them. The survey also asks the learned voters.

Requests could reach another cell in three more ways, which are closed too. A client sent them to a replica without a cell, which held them
until it joined one. A replica kept its pending requests when it joined another cell. `SaveBackup` did not check the cell of its own connection.

**Rejected designs.**

- The predecessor's cell ID alone. Backup files of earlier releases have only the Raft IDs of the voters, so those are aliases of the cell ID.
  Two cells from one backup file are not each other's predecessors, so a common ancestor suffices.
- A generation number. The restore of an older backup file lowers it.
- The time of initialization. It would make the rule depend on the wall clock. A client remembers the cells that it has left instead.

**Costs.** Backup files have version 2 from state format 5 on. A gateway's status grows by 8 bytes for each ID. Clients must be restarted if their
cell is initialized again without a restore, or if it ran an earlier release until the restore.

**Limit.** A copy that is restored at a configured address while every voter of the original is silent is indistinguishable from a restore.
`TestClientKeepsItsSilentCellBesideARestoredCopy` is the expected failure.

**Tests.** `TestRunningClientMovesOnlyToASuccessorOfItsCell`, `TestClientKeepsItsCellWhileALearnedVoterAnswers`,
`TestReplicaWithoutACellGetsOnlyTheRequestsThatItAnswersItself`, `TestRestoredCellReportsItsAncestors` and `TestExpiredCallsAreNotSentToTheNextPrimary`.
