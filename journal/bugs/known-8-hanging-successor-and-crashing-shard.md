# known-8: a hanging worker inherited a crashed worker's shards

**Who found it.** The list of known bugs.

**How it showed.** Those shards were unserved for up to 65 s. Also, a shard that crashes its workers is not recognized.

**Cause.** The expiry grants a shard to its successor, prepared or not, and a worker that never prepares has the lowest load. After the
grant, the Go and Python workers started the prepare timeout again.

**Fix.** Workers that serve a shard are preferred as successors, unless they have an unanswered preparation from before the crashed
worker's last renewal. The prepare timeout runs from the start of the preparation, which saves 6 s.

Two cases stay open, because each has the same log as a history in which the promises require what the cell does now:

| Open case | History with the same log | Cost of acting |
|---|---|---|
| A worker hangs first in the preparation that the crash caused | It needs 7 s to load the shard | At the expiry, the shard would go to a worker that has had no time to load it |
| A shard crashes three owners in turn | Three machines fail in turn, and one shard happens to pass through all | Healthy shards would not move at the end of the lease |

The rule "blame a shard whose last three owners crashed" was evaluated on the planner, with 1,024 shards and 6 workers, of which one was
killed and restarted every 13 s. In 12 kills it selected 774 healthy shards if the workers were killed in order, and 142 if at random.
With one shard that really crashed its owners it selected 433, because shards move together.

**Test.** `TestShardsOfACrashedWorkerAvoidAWorkerThatHasNeverPrepared`,
`TestShardsOfACrashedWorkerAvoidAWorkerWithAnEarlierUnansweredPreparation`, `TestPrepareTimeoutOfAnInheritedShardIncludesTheTimeBeforeItsGrant`
and `test_prepare_timeout_includes_the_time_before_the_grant`. `TestShardThatCrashesItsWorkersIsBlamed` and
`TestShardsOfACrashedWorkerAvoidAWorkerThatHasBegunToHang` are expected failures. The latter and
`TestUnrelatedCrashesHaveTheLogOfAShardThatCrashesItsWorkers` compare the logs.
