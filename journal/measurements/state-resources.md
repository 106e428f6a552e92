# The resources of the state machine and its store

The state machine and its store, without the log and the network, use the following on an AMD EPYC VM. The figures are medians of three
runs of 30 s from empty caches, with 1,000,000 files and 46,000 sessions unless the row differs. The reference load has 5,500 mutations a
second, and 3,750 reads on each of four gateways. The figures omit the [file history](../../docs/guides/history.md), which doubles the disk writes and adds about 7 µs to each write, mostly in the flush.

| Load | Flags | Cores | Disk writes | Peak resident memory | Time to open |
|---|---|---|---|---|---|
| Reference | `-rate-factor 1` | 0.13 | 1.5 MB/s | 190 MB | 0.05 s |
| 5 times | | 0.32 | 9 MB/s | 210 MB | 0.06 s |
| Reference, 400,000 sessions | `-rate-factor 1 -session-count 400000` | 0.18 | 2.5 MB/s | 490 MB | 0.3 s |

One goroutine applies the log, so its load bounds the cell. `BenchmarkLargeFleet` has 10,000,000 files, 200,000 sessions and a group of
1,000,000 shards, with 27,500 mutations and 50,000 renewals a second. That goroutine then takes 0.3 cores and the process 0.6, with a peak
of 1.1 GB. The goroutine takes no more with an empty page cache, because it has the disk read the files of an entry concurrently.

To measure that load, and the storage layer alone:

```sh
CGO_ENABLED=0 go test ./internal/core/state -run '^$' -bench SteadyState -benchtime 1x -cpu 4
CGO_ENABLED=0 go test ./internal/core/state -run '^$' -bench LargeFleet -benchtime 1x -cpu 4 -timeout 30m
go test ./internal/storage/datadir -run '^$' -bench . -file-count 1000000
```
