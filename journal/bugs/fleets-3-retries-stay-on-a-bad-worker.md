# fleets-3: every retry of a blamed shard went to one bad worker

**Who found it.** The tester `fleets`.

**How it showed.** Three workers had shards with the costs 5, 5 and 1. The last failed everywhere for 8 s, and its worker did not recover. It stayed unserved.

**Cause.** The failures of a blamed shard count against no worker, and its retries went only to the least loaded ones: the bad, empty worker.

**Fix.** Once the backoff has reached its maximum, a retry goes to a random worker of the best rank, whatever its load. When the shard has recovered there and is balanced,
its next failure counts against the bad worker. Excluding only the previous worker would need a new stored field, and fails with two bad ones.

**Cost.** After a long failure, a recovered shard may move once more for balance.

**Open with a pin.** A blamed shard is still retried only on the worker of its pin, so it stays unserved after its repair if that worker is bad. Removing the pin ends that.
One attempt ignored the pin of a blamed shard at the maximum backoff. The repaired shard was then served, but a shard that is really bad went to the other workers, from which
its pin is meant to keep it. The cell cannot tell the two cases apart without such a retry, so the pin decides.

**Test.** `TestRetriesOfABlamedShardLeaveTheLeastLoadedWorker` in `internal/core/planner`. `TestRepairedShardLeavesTheBadWorkerOfItsPin` is the expected failure,
and `TestPinKeepsABlamedShardOffOtherWorkers` fails with that attempt.
