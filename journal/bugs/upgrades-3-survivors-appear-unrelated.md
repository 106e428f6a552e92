# upgrades-3: `backup restore` refused the extracts of one cell's survivors

**Who found it.** The tester `upgrades`.

**How it showed.** Two survivors crashed just after several membership changes. `restore` said that their extracts were not from one cell.

**Cause.** Only a common voter related two files, and an extract has the voters of the last flush.

**Fix.** `restore` also accepts an equal cell ID. A file of version 1 has none, so among those the operator must still choose.

**Test.** `TestBackupsOfOneCellNeedNoVoterInCommon` in `internal/storage/backup`.
