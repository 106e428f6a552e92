# A drill passed without injecting its fault

**Found by** the tester `cli`.

**Symptom.** `revivenode all disk=corrupt` without a stopped replica did nothing and passed. So did `stopshardworkers` and
`breakshardworkers` once every worker had been selected.

**Cause.** These steps accepted an empty or short list of targets.

**Fix.** A disk fault without a stopped replica is a validation error, and the two worker steps fail if too few workers are left. A plain
`revivenode all` stays valid with nothing to repair, because scripts use it like `heal`.

**Test.** `TestErrorNamesLineAndCause`, `TestFaultOfTooManyShardWorkersDoesNotPass`.
