# operator-12: any surviving member made restored replicas join the destroyed cell

**Who found it.** Leads of the testers, after the fix for a removed member.

**How it showed.** A gateway-only member ran during a restore, or a member that had been removed while it was stopped. The restored replicas
adopted its cell, and `init` failed with `the cell is already initialized`.

**Cause.** A restored replica accepted the genesis of any member. Neither survivor can know that its cell has ended.

**Fix.** A restored replica joins a cell that it has not founded only through a peer that has caught up and has a primary. An empty replica
still joins through any member, which keeps `init` from replacing a cell whose volumes are merely missing.

**Test.** `TestSurvivingMemberCapturesNoRestoredReplica` in `test/failure/recovery`.
