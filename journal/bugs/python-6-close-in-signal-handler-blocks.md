# python-6: `close()` in a signal handler blocked for 30 s

**Found by** the tester `python`.

**Symptom.** With a shard worker and a busy main thread, about 1% of the calls of `close()` from a signal handler took the
client's whole timeout, and handed over no shard.

**Cause.** `close()` waited for the worker's threads, which needed a mutex that the interrupted call owned.

**Fix.** While it drains workers, `close()` releases every mutex of the package that its thread owns, and then acquires them
again. Removing the two mutexes of the report was not enough: a handler's `put` needs others, one of which is held during a
request. Draining in the background would have let `close()` return before the handlers.

**Test.** `test_close_drains_a_worker_while_the_interrupted_call_owns_a_mutex` in `clients/python/tests/test_signals.py`.
