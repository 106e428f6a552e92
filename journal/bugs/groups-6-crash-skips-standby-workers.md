# A crashed worker's shard skipped idle standby workers

**Found by** the tester `groups`.

**Symptom.** With 6 workers and 4 shards, it went to a busy worker, and then moved again.

**Cause.** The fix of known-8 preferred only workers that serve a shard.

**Fix.** An idle worker is preferred too if it has never failed, and joined before the crashed worker's last renewal, when the group
had more workers than shards. Cost: a standby worker whose first preparation hangs can inherit the shard, as in 3a6293b.

**Test.** `TestShardOfACrashedWorkerMovesOnceToAStandbyWorker`. `TestShardsOfACrashedWorkerAvoidAWorkerThatHasBegunToHang` is an
expected failure.
