# auditor-8: full disks refused cordons, pins, costs and disabling

**Who found it.** The tester `auditor`, by reading.

**How it showed.** DM17 says that administration always works. These changes were refused as soon as acquires were. Exhausted disks also
refused their removal, and new access rules and quotas.

**Cause.** Their records and watch events had no bound that fits a small reserve, so none was accepted.

**Fix.** They work until the disks are exhausted, and then 256 more do, which a new field in the header of state format 5 counts. The accounts of results
could not serve: they return as results expire, while these records stay, and numbered requests use none.

A change of a group's size or settings is still refused on exhausted disks, because one resize can revoke any number of shards.
While acquires are refused, the shards of a cordoned worker get no new owner, even after the cordon is removed.

**Test.** `TestAdministrationWorksOnFullDisks` and `TestAllowanceOfSettingsReturnsOnlyWithDiskSpace`.
