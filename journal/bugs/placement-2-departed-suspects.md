# placement-2: failures on workers that had left kept all shards from a new one

**Who found it.** The model that worked on `placement`, from a hint.

**How it showed.** Two workers failed to prepare every shard and left. Their healthy replacement got none.

**Cause.** A shard with two suspects goes only to a proven worker, for the five minutes of its record. Format 5 does not count a suspect that
has left, but the planner did.

**Fix.** The planner counts suspects as the state machine does.

**Test.** `TestFailuresOnWorkersThatHaveLeftKeepNoShardFromANewWorker`.
