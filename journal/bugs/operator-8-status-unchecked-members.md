# operator-8: `status` was healthy with two voters stopped

**Found by:** the tester `operator`.

**Symptom:** With a certificate without `admin` and only a backup in `--endpoints`, `status` exited with 0.

**Cause:** The listing of the members was denied, and without it the members were silently not checked.

**Fix:** `status` then asks the primary at its advertised address, which needs no permission. If that fails too, the cell is
degraded, as it already was on the status page.

**Test:** `TestStatusChecksTheMembersWithoutTheAdminPermission` and `TestCellIsNotHealthyWithoutTheStatusOfItsPrimary`.
