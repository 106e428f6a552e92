# python-13: a client that only held a session stayed on the voters

**Found by** the tester `python`.

**Symptom.** With a lease of 60 s and no other call, the client moved to a gateway-only member after 20 s instead of 2 s. A client
with one endpoint that only watched never learned another member, and hung when that one was cut off.

**Cause.** Discovery started only at the end of a request that came after its due time.

**Fix.** A successful request starts a thread that waits for the due time. The thread continues while a watch or lock wait is
open, so an idle client has none after 30 s.

**Test.** `test_discovery_needs_no_second_request` in `clients/python/tests/test_discovery.py`.
