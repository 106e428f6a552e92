# handlers-2: a Python worker that joined again at its thread limit stopped permanently

**Who found it.** `handlers`.

**How it showed.** A worker's session expired, and for the next 6 s its process could start no thread. The worker stopped, and `wait()` raised
`RuntimeError: can't start new thread`. 3a6293b does the same.

**Cause.** `Worker._join_again` repeated only a join that raised `LockcellError`. `Membership.serve()` started a further thread after the join.

**Fix.** The join is also repeated after `RuntimeError`, and that thread starts before the join. A first `join_group` that cannot start it now
raises the error itself, as for its other threads. Each failed attempt creates and closes one session, about once a second.

**Test.** `test_worker_repeats_a_join_that_fails_at_the_thread_limit` in `clients/python/tests/test_groups.py`.
