# The CPU time of a gateway

**Problem.** At ten times the reference rates a gateway's process needs 1.3 of its machine's four cores, and the tail follows that utilization.
Its profile is flat: the socket loops take 36%, apply 31%, the node's loop 13% and the flush 11%. The collector takes under 1%, so its pacing was left alone.

**Method.** `rookline` ran without faults on 12 cores of a busy AMD EPYC VM, with `workers=2400 load=3 files=200000 gateways=4 serve.gomaxprocs=4`.
Whole runs differ more than the changes do, so each gateway of one run had another binary, and the binaries rotated. Two gateways with one binary still differ by up to 4%.
Small parts were therefore counted in `perf` samples of all four. Figures at equal load assume 0.003 cores for each thousand requests of a run.
Each gateway has about an eighth of the log and a third of the requests that it has at ten times the rates.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Handed-off tasks reuse their goroutines | Growing the stacks of new ones took 4.3-4.4% of the samples, and 1.1% on separate machines | 0.2-0.4% |
| `MADV_COLLAPSE` for the program's code and constants, on every member | 0.678, 0.662 and 0.701 cores for 104, 107 and 116 thousand requests | 0.699, 0.635 and 0.616 for 118, 106 and 107. That is 3.5, 3.5 and 8.5% less at equal load |
| A gateway wakes its log writer every 20 ms, and not for each page | The writer took 2.2-2.3% | 0.8-1.0% |
| The flush prefetches replaced contents only after slow reads | It timed a batch with its writes, so nearly every flush prefetched. Prefetches took 2.9% of `BenchmarkSteadyState` | 1.7% |

With all changes, two gateways of one run used 0.716 and 0.691 cores for 111 and 102 thousand requests, against 0.762 and 0.742 for 116 and 114: about 3% less at equal load.
That run still had the log writer that sleeps. In another, the final writer had 0.681 and 0.678 cores against its 0.721 and 0.691. In three earlier runs, the first two changes together saved 4.4, 6.8 and 7.5%.
Nothing here was measured on separate machines.

The page cache keeps the program's huge pages for later processes. The first process took 35 ms for them, beside its start. They add about 3 MB of resident memory.

## What failed

| Attempt | Result |
|---|---|
| The log writer sleeps for 10 ms after a small write | The writer fell to 1.3-1.4%, but the scheduler took about 0.9% more than without a timer |
| No zero fill of a gateway's log segments | Not built. The fill is 3% on separate machines, but overwriting the same pages is 0.3%, so the cost is that of new pages in the page cache and would only move. It ends once the log has reached its retention |
| The two records of a file have their slots in one cache line of the write buffer | On neighboring cores, apply in `BenchmarkSteadyState` seemed 10% faster in three rotations. But those cores differ by up to 30%. In six pairs that shared one core, both versions averaged 0.186 cores. Reverted |
| Profile-guided optimization, with the profiles of separate machines and of this drill | 0.553 and 0.532 cores for 112 and 104 thousand requests, against 0.538 and 0.554 for 113 and 114. Voters gained nothing either. Before the goroutines were reused it was 8% slower, 1% faster and 6% slower. A cold build takes 1.7 times the CPU time |

## The cost of the file history

The version without a history returns from `RecordChange` at once. Whole benchmarks differed by more than the history costs, so the cost is the difference of the flush and of
the recording in their profiles, as the mean of three pairs.

| Load | Benchmark | Cores of one member | Disk, MB/s, without and with | Share |
|---|---|---|---|---|
| Reference | `SteadyState -rate-factor 1` | 0.013 | 1.3; 3.2 | 2% of the cell's 3.7 cores |
| Ten times | `SteadyState -rate-factor 10 -gateway-count 10 -subscriber -huge-pages` | 0.07 | 7.8; 24 | 5% of a gateway's 1.37 on separate machines |
| Large fleet | `LargeFleet -subscriber -huge-pages` | 0.08 | 6.3; 18.5 | 9% on top of the rest of a gateway's 0.93 on separate machines |

Five voters at the reference rates (`workers=2000 load=3 files=200000`, five kills) used 3.76, 3.60 and 3.72 cores with the history, and 3.73 and 3.81 without.
Their p99 was 16.9, 14.1 and 15.9 ms, against 13.5 and 15.0. Those ranges overlap, and so few runs do not show that the p99 is unchanged. The large fleet did not run without the history.

**Not built.** In the large fleet the history is full, and its eviction is 23% of the flush, or 0.02 cores. A partition of the store holds up to four segments, and dropping the oldest rewrites the others.
Partitions that begin with a segment would avoid that, but the store would have to know the layout of those keys, and interleaved accounts would still share partitions.

A listing at a past point still passes all files of a later subdirectory: 0.93 s for 100,000 files, against 0.04 s for the current listing. Skipping them needs the revision at which each directory became
non-empty, which no record has and which the applier could find only with a scan.
