# python-3: a refused release left a lock held

**Found by** the tester `python`.

**Symptom.** A client's certificate was renewed 3 s late. A `release` and a waiting `acquire` raised `UnauthenticatedError`
meanwhile, and the session then held both locks for as long as it lived.

**Cause.** The client took every `RejectedError` for proof that the session did not hold the lock.

**Fix.** A refusal of the credentials, a permission or a quota says nothing about the lock, so the claim stays abandoned in
`_claims.py`. Every successful renewal is followed by an attempt to undo the abandoned claims: whatever keeps the session alive
also releases them.

**Test.** `test_claims_are_undone_after_a_rejected_certificate_is_replaced` in `clients/python/tests/test_locks.py`.
