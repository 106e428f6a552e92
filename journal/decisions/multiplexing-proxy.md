# A multiplexing proxy beside gateway-only members

**Problem.** A gateway-only member applies the whole log before it serves its first client: about 0.9 cores at five times the
reference rates. A *multiplexing proxy* only ends TLS and carries the frames of many clients on a few connections to the backups. It
needs no disk and starts at once, but it leaves the execution of every request on the replicas. It is also a second kind of process,
which sees its clients' secrets. We decided beforehand to keep it only if it carried 1.5 times the load for each added core.

**Result.** It carried 1.3 to 1.4 times the load, and is not kept. Commit `f80daf3` is the prototype, and `9944902` removes it.

## The prototype

Each of two socket loops has one connection to each backup, polls every 2 ms, and copies frames without decoding them. The replica
treats each stream as a client with its own principal and credit. The prototype handles no failure, bounds no buffer, and uses an
operator's certificate. A product would need all three changed, so its figures are an upper bound.

## Measurement

`bench/compare-proxy.sh` of that commit, on the replica code of `8c7d0cc`: five replicas and four gateways or proxies with four threads
each, on one 32-core AMD EPYC VM with TLS and 1,000,000 files. 6,000 workers made 102,000 operations a second for 15 s, without faults.
The runs alternated, and all passed the checker with no failed operation.

| Run | Clients connect to | Cores of those four | Cores of the replicas | Total | p50, p99 in ms | Time that the VM waited for its host |
|---|---|---|---|---|---|---|
| 1 | Gateways | 7.68 | 5.88 | 13.56 | 106, 1,332 | 185 s |
| 2 | Proxies | 3.10 | 6.74 | 9.84 | 28, 144 | 29 s |
| 3 | Gateways | 6.13 | 5.40 | 11.53 | 1,081, 4,608 | 321 s |
| 4 | Proxies | 3.06 | 6.54 | 9.60 | 27, 177 | 81 s |
| 5 | Gateways | 7.31 | 4.37 | 11.68 | 30, 152 | 22 s |
| 6 | Proxies | 3.06 | 6.51 | 9.57 | 35, 262 | 49 s |

The host disturbed runs 1 and 3, and run 3 did not sustain the load, so the comparison rests on run 5. The generator lagged by 15 ms or more
at p99 in every run, so the latencies show only that neither design is clearly faster.

Replicas without clients used 4.37 cores. Beyond that, the gateways added 7.31 cores. The proxies added 5.2 to 5.5: 3.1 of their own, and
2.1 to 2.4 on the replicas.

| Load for each added core, proxy against gateway | Ratio |
|---|---|
| Ignoring what the proxy leaves on the replicas | 2.4 |
| **Counting it** | **1.34 to 1.41** |
| Estimated, once a member without clients costs 0.45 cores instead of 0.87 | 1.03 to 1.08 |

## What this does not show

- The ratio is near the threshold, and depends on one run of the gateways. With the replicas' cores of the disturbed run 1, it would be 1.9.
- A gateway's fixed cost grows with the cell's writes. With the same 26,000 requests a second for each, the estimate for a cheap member is
  1.4 at ten times the rates and 2.1 at twenty times. But twenty times the rates would leave about 9 cores of work on four backups, or on three
  during a failover, beside consensus. Gateways exist to avoid that.
- With proxies, every response still crosses a voter's link, and a killed backup delays its share of the requests. One machine has no link limit,
  and the prototype cannot run under faults.

Revisit the proxy for a cell with many writes and very many nearly idle connections, where the fixed cost of a member dominates.
