# The CPU time of a gateway

**Problem.** At ten times the reference rates a gateway's process needs 1.3 of its machine's four cores, and the tail follows that utilization.
Its profile is flat: the socket loops take 36%, apply 31%, the node's loop 13% and the flush 11%. The collector takes under 1%, so its pacing was left alone.

**Method.** `rookline` ran without faults on 12 cores of a busy AMD EPYC VM, with `workers=2400 load=3 files=200000 gateways=4 serve.gomaxprocs=4`.
Whole runs differ more than the changes do, so each gateway of one run had another binary, and the binaries rotated. Two gateways with one binary still differ by up to 4%.
Small parts were therefore counted in `perf` samples of all four. This load has an eighth of the log of ten times the rates, and a third of a gateway's clients.

## Each change by itself

| Change | Before | After |
|---|---|---|
| Handed-off tasks reuse their goroutines | Growing the stacks of new ones took 4.3-4.4% of the samples, and 1.1% on separate machines | 0.2-0.4% |
| `MADV_COLLAPSE` for the program's code and constants, on every member | 0.678, 0.662 and 0.701 cores for 104, 107 and 116 thousand requests | 0.699, 0.635 and 0.616 for 118, 106 and 107. That is 3.5, 3.5 and 8.5% less at equal load |
| A gateway wakes its log writer every 20 ms, and not for each page | The writer took 2.2-2.3% | 0.8-1.0% |
| The flush prefetches replaced contents only after slow reads | It timed a batch with its writes, so nearly every flush prefetched. Prefetches took 2.9% of `BenchmarkSteadyState` | 1.7% |
| The two records of a file have their slots in one cache line of the write buffer | Apply took 0.344, 0.311 and 0.331 cores in that benchmark | 0.293, 0.279 and 0.307 |

## What failed

| Attempt | Result |
|---|---|
| The log writer sleeps for 10 ms after a small write | The writer fell to 1.3-1.4%, but the scheduler took about 0.9% more than without a timer |
| No zero fill of a gateway's log segments | Not built. The fill is 3% on separate machines, but overwriting the same pages is 0.3%, so the cost is that of new pages in the page cache and would only move. It ends once the log has reached its retention |
