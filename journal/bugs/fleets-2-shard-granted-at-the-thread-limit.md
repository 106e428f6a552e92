# fleets-2: a Python worker never started a shard that it got at its thread limit

**Who found it.** `fleets`.

**How it showed.** A worker inherited 20 shards and could start only 10 more threads. 75 s after its limit was raised, 10 shards still had no
handler, and the cell reported none as unserved.

**Cause.** The worker tried the thread once and reported the failure once. The cell forgets a report that is not repeated within a minute.

**Fix.** The thread that sends releases tries those shards again about once a second while it has nothing to send, and repeats each report every 30 s.

A `join_group` that could not start one of its own threads had a similar fault: it raised `RuntimeError`, but its session was renewed, and could
get shards that nothing served. It now closes that session, as does `create_session`.

**Test.** `test_shard_granted_at_the_thread_limit_is_reported_until_it_starts` and
`test_join_that_fails_at_the_thread_limit_leaves_no_session` in `clients/python/tests/test_groups.py`.
