# operator-9: an unfinished upgrade had no condition

**Who found it.** `operator`.

**How it showed.** While one member ran the earlier release, valid requests got 503 and `status` showed nothing.

**Cause.** The status ignored the state format.

**Fix.** The primary reports `upgrade_pending` with the names of the members that it awaits. It is a warning, because a rolling upgrade
that waits for a healthy cell after each member would otherwise never continue.

**Test.** `TestRollingUpgradeFailsNoOperation` in `test/compatibility`.
