# libraries-1, libraries-3: a refused report blocked a worker's retries, releases and drain

**Who found it.** The tester `libraries`. libraries-3 was a regression since `3a6293b`.

**How it showed.** On exhausted disks, a Python worker with a finished preparation did not drain (libraries-1). A shard that had failed once was not started again
by `shards run`, and only after 31 s by Python (libraries-3).

**Cause.** Such a cell answers reports with `overloaded`, which clients repeat. They waited for a report before a retry and, in Python, before the leave and the releases.

**Fix.** `shards run` and `client/shards` send failure reports in the background, each until the next is due. Python starts no thread for that, because a worker
can be at its thread limit. It waits for one attempt timeout, and repeats an unanswered report with the next failure, or behind the releases.

**Cost.** During an outage of over 2 s, Python's report of a failure can wait for the handler's next failure. While reports are refused, its retries are about 2 s slower.

**What remains.** The cell shows a failing shard as served while it refuses reports. A handler's own call of `Shard.ReportFailure` still waits until its context ends.

**Test.** `TestRefusedFailureReportDelaysNoRetry` in `client/shards`, `TestRefusedFailureReportKeepsNoShardFromTheCommand` in `internal/cli`, and the three
`test_refused_*` of Python's `test_groups.py`.
