# python-5: workers stopped for good after a restore

**Found by** the tester `python`.

**Symptom.** The backup file lacked the workers' access rule, which the operator set again 3 s after `init`. About half of the
workers had stopped with `PermissionDeniedError`.

**Cause.** The old membership's watch reached the restored cell before a renewal found the session expired. Its denial counted as
a lost permission.

**Fix.** A session expires as soon as the client adopts the restored cell, its watch is not sent there, and a denial after that
ends only the membership. The worker then repeats its join.

**Test.** `test_worker_waits_for_its_access_rule_after_a_restore` in `clients/python/tests/test_cell_identity.py`.
