# One log is enough for the large fleet

**Question.** Every member applies the whole log in one goroutine. If that needs over 0.6 cores for 100,000 workers, the state must be
partitioned, at the price of the cell-wide sequencer, transactions and ordered watches.

**Answer.** It needs **0.30 to 0.36 cores**, with a warm or a cold page cache. Before the changes below, a cold one took up to 0.59.

**Method.** `go test ./internal/core/state -run '^$' -bench LargeFleet -benchtime 1x -load-duration 15s [-cold-page-cache]` applies the log in real time
to one member's state on the real store, and checks one gateway's responses and its reads.

- The state has 10,000,000 files (10 GB), 200,000 sessions, 100,000 held locks, and a group of 1,000,000 shards on 50,000 workers, which do not move.
- The log has 27,500 mutations and 50,000 renewals a second, in 52,000 commands with a principal and a secret. It has an entry every 2 ms.
- That is 10.3 MB/s, where 13 were expected. With `-rate-factor 7` it is 14 MB/s, and one run needed 0.33 cores.
- The figure is the wall time within `Apply`, so it includes waits for the disk. It omits the Raft log, the network and the watches.
- The machine was an AMD EPYC VM with a load average of about 50 on 32 cores, of which the benchmark had three. Six runs of one binary
  differed by up to 25%. A cold read took about 0.1 ms.

| Part of `Apply`, in one profile of each | Before | After |
|---|---|---|
| Looking up files | 19% | 6% |
| Reading files ahead, outside the mutex | | 21% |
| Lock history | 19% | 11% |
| The rest of acquires and releases | 17% | 12% |
| Loading sessions and locks into the CPU's cache | 10% | 19% |
| Decoding | 11% | 14% |
| Results of requests, and authentication | 8% | 6% |
| Writing files, renewals, events, the commit and the rest | 16% | 11% |
| **Cores** | **0.29** | **0.30** |
| The flush, on another core | 0.17 | 0.11 |

The process peaks at 1.1 GB, and opens this state in 1.2 to 1.6 s. In one run a single call of `Apply` took 233 ms, for a cause that was not found.

## The disk

Three alternating runs of each row, which includes the rows above it, except that the last two are alternatives:

| | Apply, cold | Apply, warm | Whole process, warm |
|---|---|---|---|
| Before | 0.56, 0.59, 0.44 | 0.27, 0.36, 0.27 | 0.56, 0.70, 0.58 |
| Index cache of a sixteenth of the memory | 0.50, 0.49, 0.48 | 0.30, 0.31, 0.29 | 0.56, 0.58, 0.57 |
| **Read-ahead by the kernel** | **0.31, 0.32, 0.34** | 0.31, 0.30, 0.36 | 0.58, 0.57, 0.66 |
| Lookups on up to 16 goroutines instead | 0.42, 0.40, 0.39 | 0.34, 0.33, 0.33 | 0.63, 0.63, 0.63 |

- **The index cache** was fixed at 128 MiB, and these files have 260 MB of indexes. Reading buckets was 15% of the process's samples, mostly in the
  flush. The larger cache gains less than that suggested: with a cold page cache the process fell from 0.77, 0.87 and 0.69 cores to 0.68, 0.70 and 0.69.
- **Read-ahead.** The index gives a record's location, so `readahead` can start all reads of an entry without a goroutine, and a backlog shares one
  wait among eight entries. The longest `Apply` with a cold cache fell from 88-158 ms to 31-39 ms. With a warm cache it is a wasted system call for each file, about
  0.02 cores. Skipping it there needs a guess of what the kernel has cached, so it stays.
- **Goroutines** lose in both cases. They wait for all their reads before the entry starts, and waking them costs more than a warm read. They were an
  experiment of ten lines, and are not in the history.
- Only files are read ahead. Lock histories and stored results are small or recent, and were not tried.

## Lock history

These runs are `-bench SteadyState -rate-factor 20`, with 110,000 commands a second. The noise exceeded the gains, so the table divides the time of a command
by that of a read in the same run, which the same contention slows. Six runs of each, or three of the last:

| | Command / read | Change of the mean |
|---|---|---|
| Before | 1.04-1.08 | |
| A cache of the heads of busy locks | 1.00-1.05 | -4% |
| Also prefetching a requester's name and last claim | 0.94-1.02 | -6% |
| No lock history at all: the limit | 0.78-0.81 | -25% |

The cache replaces one of chunk hashes, and costs about 15 MB more. With a new lock for every job (`-reuse-lock-paths=false`), where half of its lookups
miss, the ratio was 1.02-1.08 against 1.05-1.12 without it. In the large fleet the two gains and the cost of the read-ahead cancel: all changes together
took 0.30, 0.33 and 0.33 cores with a warm cache, against 0.30, 0.31 and 0.33.

**What stands in the way.** The lookups were expected to be half of the history's cost, but the cache has misses of the CPU's cache of its own. Most of the cost is that each
event rewrites its lock's head, with up to seven earlier events. That is 19 of the 53 MB/s that this load writes to the disk. One record for each entry, folded into
each lock's ring after several events, would avoid it. It needs a state format, pending events in memory that every read and restart must merge, and gains
nothing for a lock that is used once. It is not built, because the large fleet is at half of the threshold. At twenty times the reference rates, `Apply` takes 0.58 to 0.70 cores on
this machine, so that load is where it would matter. The history [has since moved to hashed buckets](lock-history.md).
