# A window for large writes

**Problem.** Beside 1,000 writers of 256 KiB files, the bystanders of `large-writes` had a p99 of 821 ms on separate machines and 567 ms on one. The target is 50.
Their slowest 1% spent nine tenths of that "in the client", before a request left.

**That part was an echo.** A worker of the task `lock` runs its iterations one after another, and each has an acquire and a release. At a median of 47 ms the workers were
half busy, so their iterations queued. The generator's lag was 4 ms. The real delay was the median, which had two causes:

- The [budget](log-budget.md) allows twice the base latency plus 20 ms. Large writes always filled it, so every small write waited 25 ms for its quorum.
- The budget returns when the *fastest* voter has applied an entry. The state's flush is slower than the log, so it throttled the other appliers, and small writes waited 20-50 ms behind large ones there.

## Options

Five voters shared one disk and twelve cores, with 300 writers for 7 s. The disk wrote 1.0-1.6 GB/s and was over 90% busy. Each row is one run, and other tests used the same disk.

| Large writes in the log | Unapplied on the slowest voter | Large writes a second | Bystanders: median; p99 (ms) |
|---|---|---|---|
| The budget | No limit | 227; 243 | 29; 419 and 33; 377 |
| The budget | 6 | 255 | 18; 123 |
| 2 | 6 | 194 | 11; 75 |
| 1 | 4 | 221 | 6; 49 |
| Twice the rate times the *base* latency | Three such windows | 282; 229 | 25; 246 and 31; 305 |
| **Twice the rate times the *least* latency** | **Three such windows** | 151 | 12; 84 |

A fixed window of one write would allow 3 MB/s across regions, so the window follows the rate. The base latency failed, probably because it is a mean, and a busy disk raises it also while the log is empty.

The backlog of a voter counts up to its own commit index, so its distance costs nothing. A voter that applies nothing for 100 ms no longer counts.

| The committed rule | Before | After |
|---|---|---|
| `large-writes`, one run each: the bystanders' median; p99 | 47; 567 | 8; 70 |
| The same: large writes a second, alone; beside the bystanders | 296; 173 | 186; 175 |
| `LogOverload/files/voters`, simulated links of 1 Gbit/s: kB/s; median and slowest small write | 30,618; 58 and 100 | 30,828; 21 and 28 |
| `LogOverload/files/tree` | 29,675; 124 and 320 | 30,618; 25 and 34 |

The later run also had the file history and a busier disk, so its 186 does not isolate the window. Half of the remaining tail is one slow sync of the shared disk.

On five separate 4-core voters, one run had a median of 18 ms and a p99 of **92 ms**, with 115 large writes a second alone and 113 beside the bystanders. One voter lost 2.1 cores to steal, and the others 0.2-0.5.
We have no earlier throughput on those machines. The large writers' own p99 was 22 s, of which 21 s were refusals and repeated uploads.

## Not built

| Plan | Reason |
|---|---|
| Clean outside the flush | It would keep cleaning from stopping the applier. The limit on unapplied writes now does that before the log, and the disk has the same bytes to write |
| Reserve credit before an upload | 1,000 writers wait about 5 s for their turn, so many are refused and upload again. With 300 writers none is, and neither the rate nor the bystanders' p99 was better (151 and 84, against 175 and 70). It needs a new frame and a second state of a call in every client. On separate machines it would save a third of a gateway's incoming bytes, and make the turns fair |
| The whole budget while no small write is present | A cell with gateways or sessions nearly always has one |
