# connectors-4: a descriptor shortage skipped the Python client's user check

**Found by** the tester `connectors`.

**Symptom.** When the connection took its last free descriptor, the client wrote to another local user's cell.

**Cause.** Every failure to open the `sock_diag` socket counted as a sandbox that denies the lookup.

**Fix.** A shortage of descriptors or memory fails the connection, which the client retries.

**Test.** `clients/python/tests/test_local_user.py`.
