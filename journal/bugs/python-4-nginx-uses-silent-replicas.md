# python-4: behind nginx, a paused minority cost sessions their locks

**Found by** the tester `python`.

**Symptom.** With two of five replicas paused for 60 s, 2 to 5 of 30 sessions behind the shipped configuration expired.

**Cause.** Round robin kept sending two fifths of all requests to the silent replicas. A hedged renewal uses a new connection, and
so needs two requests in a row to reach healthy replicas. A lease allows about eight copies.

**Fix.** Renewals and `/v1/discovery` have an upstream of their own with `least_conn`, which avoids a replica while it has more
unanswered requests than another. The cost is that the file lists the replicas twice. `least_conn` in the one upstream would
prefer silent replicas, because watches accumulate on the healthy ones. A short `proxy_read_timeout` would fail every renewal of a
slow cell, and `max_fails` does not count a request that the client has given up.

**Test.** `test_shipped_config_sends_no_further_renewal_to_a_silent_replica` in `clients/python/tests/test_proxy.py`.
