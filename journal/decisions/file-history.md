# File history: replaced contents in segments that are ordered by path

**Problem.** The cell recorded neither who changed a file nor what it held. Every member applies every write, and the applier bounds a busy cell, so the
history had to cost little there. A past read must be exact, and its time must not follow the history of other paths. The largest directory must lose
its versions first, and a full disk must drop them without needing space.

## Options

Only the last was built. The others were rejected by estimate.

| Option | Verdict |
|---|---|
| Store each new content a second time | Needs no read, but lacks the one version that matters: a file that was written last month and deleted today |
| Put the revision into the key of the content, and leave old records where they are | Needs no copy. But eviction deletes each key and needs a queue, a full disk must write a million deletions, and listings and the comparison of a file's two records pass all versions |
| A log of contents, and one index by path | One seek finds any version. Each change costs an index record, and later a read of the log and a deletion |
| Hashed buckets, as for [locks](lock-history.md) | No listing of a directory, and a read decodes other paths |
| **One record for each change, with the replaced content, in segments of one directory** | Chosen. Eviction and purging are range deletions, and no entry reads the history |

`internal/core/state/filehistory` describes it. Its details:

- **The digest omits the changes.** A purge would otherwise read what it deletes, and damage there could stop a sole voter. Each segment has the sum of its hashes instead.
- **Ages run on the lease clock**, so a wall clock that jumps by a year evicts nothing. That clock stops in an idle cell, which uses the wall clock.
- **Times are recorded as they were.** Clamping them to their maximum would freeze all times after one wrong step forward. Only steps below 1 s are clamped.
- **Permissions** are periods of revisions for each rule. One revision for each rule would deny a principal whose rule was moved to a parent directory.
- **Changes of members** travel in the membership until an entry has recorded them. The state cannot compare configurations, because subscribers get those at other entries than voters.

## What failed

| First version | Found by | Correction |
|---|---|---|
| The applier read the replaced content, after a prefetch | At ten times the reference rates on separate machines, a gateway needed 12% more CPU, its applier took 18% longer, and the median latency rose from 85-96 to 128-213 ms. The benchmark had shown 24%, which looked harmless beside a member's whole CPU | The change names the replaced record, and the flush copies it (`kv.Suffix`). A reader of the unflushed change looks below the write buffer |
| A read of an absent file sought in every segment | 106-197 µs with 30 segments, and half of the time of reverting a deleted tree | Each segment has a key for a path's last deletion, so lookups suffice: 17-31 µs |
| Past reads ran with the listings | The handoff cost 170 µs, which doubled a read | They run on the socket loop, unless the path has over 64 segments |
| A time was resolved for the paths of its request | An independent model: the returned revision showed a later state of other directories | It is resolved over all directories |
| The primary's own disk limited the history | Review: one full voter, once elected, would have dropped the history of the cell | A majority decides |
| Each range deletion rewrote its partitions | Review: 32 MiB for a segment of a few records, and a file for each remainder | Few keys are deleted singly, and tiny partitions are joined |
| A time in memory was stored only with other changes | The test that reopens the state at other entries | It changes only with its record |

## Cost

The machine had 32 cores and a load average of 40 to 60. The version without a history is the same tree with the recording removed.
`BenchmarkSteadyState -rate-factor 10` ran all three versions at once on the same three cores, three times for 30 s:

| Version | CPU of the applier, cores | Process, cores | Disk, MB/s |
|---|---|---|---|
| No history | 0.274, 0.324, 0.291 | 0.64, 0.73, 0.67 | 16-17 |
| Copy in the applier | 0.346, 0.410, 0.373 | 0.78, 0.89, 0.82 | 35-36 |
| **Copy in the flush** | 0.285, 0.337, 0.315 | 0.74, 0.85, 0.79 | 34-35 |

The process is only the state machine and its store. The following runs had the copy in the applier, which costs more in total:

| Load | Without | With |
|---|---|---|
| `BenchmarkLargeFleet`, cores, alternately | 0.44, 0.44, 0.40 | 0.50, 0.52, 0.48 |
| Five times the rates for 260 and 300 s, with eviction, cores | 0.42, 0.42 | 0.50, 0.50 |
| Five voters at the reference rates (`rookline`, 2,000 workers, `load=3`, no faults), cores of the cell | 4.03, 3.82, 3.95 | 3.60, 3.91, 4.03 |
| Its p99, ms | 9.0, 19.4, 10.3 | 26.2, 13.5, 14.7 |

The noise of that drill exceeds the cost in CPU. Its p99 was higher with the history in two of three pairs, so it does not show that the p99 is unchanged.
A write costs each member about 7 µs, which is 0.05 cores for that cell, or under 2%.

**What stands in the way.** Each replaced content is still read and written once more, which doubles the disk writes of the state. A reference to the old record would avoid
both, but would keep each content partition's file until its last version expires, and snapshots, cleaning and the accounting of space assume that a file has no outside references.

## Reads

`BenchmarkPastRead` reads from the store, with 600,000 later changes in the directory. A current read takes 6 µs.

| File | Unchanged | Changed 4 times | Changed 1,000 times | Deleted | Never existed |
|---|---|---|---|---|---|
| µs | 11 | 26 | 81 | 31 | 17 |

Through a cell of three replicas, a past read took 1.2 to 1.3 times as long as a current one in Go, 1.1 to 1.2 times over HTTP, and a recursive listing 1.0 to 1.7 times.
Reverting 10 of 100,000 files took 7 to 10 ms, with or without 500,000 versions of other files. Reverting the deletion of all 100,000 took 11 s, and delayed another request by at most 36 ms.

**A miss.** A listing that is not recursive must find one file of each subdirectory that existed at its point. It passes all files of a subdirectory that was created later,
8,000 for each page, which took 29 ms against 1.4.
