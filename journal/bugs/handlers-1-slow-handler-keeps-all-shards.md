# handlers-1: after a drain in jeopardy, one slow Python handler kept all shards of its worker

**Who found it.** `handlers`.

**How it showed.** A worker got SIGTERM during an outage of 15 s, and one of its six handlers did not return. The other five shards had no
handler for as long as that one ran. The cell reported the worker as active, and no shard as unserved or stuck. 3a6293b does the same.

**Cause.** Jeopardy during a drain calls `Membership.stop()`, which also ended the thread that sends the request to leave and the releases.
Only the close of the session released the shards, and that waits for every handler. A refused request and a lost `read` permission
stop a membership in the same way.

**Fix.** That thread runs until the session has ended or can be closed. A stopped membership leaves the group, and releases each shard when
its handler has returned, or at once if it has no thread. Its watch is closed, so it reads its grants about once a second while a handler
is still running, and releases those that it did not know or whose release was refused. That read is the cost. A release is still queued
only by the handler's thread, after the handler has returned, or for a grant whose thread can no longer start.

The Go worker does not have the bug. `shards run` uses it, and ends a command that still owns a shard when the lease ends: in the same
scenario it exited with status 9, and the other worker got all shards when the session expired.

**Test.** `test_slow_handler_of_a_stopped_worker_keeps_only_its_own_shard` in `clients/python/tests/test_groups.py`.
`TestSlowHandlerKeepsOnlyItsShardAfterADrainInJeopardy` in `client/shards` passes without any change.
