# What pacing costs one bulk client

**Question.** [Pacing](client-pacing.md) reacts to late replies, which one client can also cause by filling its own link.

**Method.** `lockcell import` and `export` of random files against `lockcell dev` of the same version, on one 32-core AMD EPYC
VM. A TCP proxy limited the client's total bandwidth and added a round trip of 20 ms. Three alternating runs each; every export
equalled its source. Times are in seconds: median (range).

| Link | Transfer | v0.1.0 | With pacing |
|---|---|---|---|
| Loopback | Import 40,000 files of 500 bytes | 0.93 (0.90-1.04) | 0.94 (0.87-0.95) |
| | Export them | 4.75 (4.56-5.35) | 4.72 (4.71-4.81) |
| | Import 2,000 files of 256 KiB | 4.57 (3.89-5.96) | 4.24 (4.14-4.25) |
| | Export them | 0.76 (0.76-0.80) | 0.66 (0.65-0.69) |
| 6 MB/s | Import 20,000 files of 500 bytes | 1.99 (1.97-1.99) | 1.98 (1.98-1.99) |
| | Export them | 15.3 (15.2-15.3) | 15.4 (15.3-15.4) |
| | Import 160 files of 256 KiB | 9.75 (9.69-9.93) | 9.72 (9.72-9.73) |
| | Export them | 7.09 (7.09-7.43) | **7.76** (7.73-7.76) |
| | Export 480 files of 256 KiB | 21.1 (21.1-21.3) | **23.2** (23.0-25.1) |
| 1.5 MB/s | Export 120 files of 256 KiB | 24.6 (24.6-24.6) | 24.4 (24.4-24.4) |

**Result.** Only the export of large files at 6 MB/s is slower, by about 10%. The link is probably idle while the next reads wait
for their batch; that was not traced. It is not fixed: a change to the pacer needs the runs with a congested fleet again.

The `failover` drill with one round passed with the client of v0.1.0 against these replicas, and with the reverse.
