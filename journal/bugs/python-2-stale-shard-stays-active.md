# python-2: a shard stayed active after it had moved

**Found by** the tester `python`.

**Symptom.** A handler started a thread that worked while `shard.is_active`, and raised once. The thread still saw `is_active` and a
positive `valid_for` 15 s after another worker had started on the shard.

**Cause.** Each call of the handler gets a new `Shard`, and a revocation stopped only the newest. `valid_for` read only the session's
lease, which outlives the grant.

**Fix.** A `Shard` is stopped, and its `valid_for` becomes 0, when its call returns or raises. That precedes every release.
The Go worker has no such fault: all calls of one period share a context that ends before the release. `shards run` revokes a
failed shard and waits for `released`.

**Test.** `test_shard_is_inactive_once_its_handler_has_returned` in `clients/python/tests/test_groups.py`.
