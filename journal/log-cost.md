# What every member pays for the log

**Problem.** At ten times the reference rates a gateway used 1.7 cores, of which applying the log took 31% and flushing it 20%.

**Method.** `go test ./internal/core/state -run '^$' -bench SteadyState -benchtime 1x -rate-factor 10 -load-duration 20s`, on three cores of a busy AMD EPYC VM.

| Change | Apply, cores | Process, cores | Disk, MB/s |
|---|---|---|---|
| Before | 0.38 | 0.85 | 22.8 |
| [Lock history in buckets](lock-history.md) | 0.33 | 0.77 | 17.8 |
