# python-7: a handler that raised `asyncio.CancelledError` was not reported

**Found by** the tester `python`.

**Symptom.** Its shards were released and granted again hundreds of times without a backoff, while the group showed no failure.

**Cause.** The worker caught only `Exception` and `SystemExit`. Any other `BaseException` ended the shard's thread, which released the
grant. The same exception from `prepare` left the preparation unfinished, and from `on_state_change` it ended all later callbacks.

**Fix.** All three callers catch `BaseException`. None runs on the main thread, so none can suppress a keyboard interrupt.

**Test.** `test_base_exception_is_reported_as_a_failure` in `clients/python/tests/test_groups.py`.
