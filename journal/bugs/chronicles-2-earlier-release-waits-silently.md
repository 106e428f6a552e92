# chronicles-2: `status` does not say why a member of an earlier release stays a learner (open)

**Who found it.** The tester `chronicles`.

**How it showed.** The removal of the last `3a6293b` member completed the format upgrade. That member was emptied and added again with `3a6293b`.
It waited for a snapshot for good, and only its own log named the format. After a reboot, no log did. The cell kept serving.

**Cause.** `addUpgradeCondition` compares the members' formats only until the state has the newest one.

**No fix was tried.** The changelog now says when a return to `3a6293b` ends. A condition for such a member would name the cause.

**Test.** `TestStatusNamesAMemberThatCannotReadTheCellsFormat` in the simulation is the expected failure.
