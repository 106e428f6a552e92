# fleets-3: every retry of a blamed shard went to one bad worker

**Who found it.** The tester `fleets`.

**How it showed.** Three workers had shards with the costs 5, 5 and 1. The last failed everywhere for 8 s, and its worker did not recover. It stayed unserved.

**Cause.** The failures of a blamed shard count against no worker, and its retries went only to the least loaded ones: the bad, empty worker.

**Fix.** Once the backoff has reached its maximum, a retry goes to a random worker of the best rank, whatever its load. When the shard has recovered there and is balanced,
its next failure counts against the bad worker. Excluding only the previous worker would need a new stored field, and fails with two bad ones.

**Cost.** After a long failure, a recovered shard may move once more for balance.

**Pins are unchanged.** A blamed shard is still retried only on the worker of its pin. A pin is how an operator keeps a bad shard off other workers. If that worker is bad, remove the pin.

**Test.** `TestRetriesOfABlamedShardLeaveTheLeastLoadedWorker` in `internal/core/planner`.
