# Large responses and probes under overload

## Large responses

A lock with 1,000 or more shared holders and 1 KiB values has a 1 MiB description, and its read was charged 2 KiB.
`BenchmarkReadersOfALargeLock` in `test/overload` sends 12,000 such reads from 4,000 connections to one replica. Each
figure is one run on a machine with a load average near 100, so we record memory and counts, and no latency.

| Design | HTTP: peak, disconnected | Frames: peak, disconnected |
|---|---|---|
| Charge by the request | 3,535 MiB, 1 | 768 MiB, 71 |
| Reserve the real size after the read, and skip reads that were refused before | 438 MiB, 0 | 808 MiB, 0 |
| **Reserve the real size, and run reads that were large before as listings** | 351 MiB, 0 | 298 MiB, 0 |

The second row was our wrong guess. A frame is queued at once, so the budget was rarely full, while any number of goroutines
built responses before they reserved anything. The work has to be bounded too, and the queue of listings already did that.

The cost is that the excess is refused and not queued: over HTTP, 368 of the reads were answered instead of 9,966, and the
others got 429 at once.

We rejected charging each read its largest possible response, which would admit six concurrent lock reads for a client, and
a moving average for each client, which knows nothing about 4,000 new connections and would refuse that client's writes too.

Refusing early means that clients which never read are no longer evicted at the memory limit, and could deny large
responses to all others. A connection that holds buffers for three sweeps while the memory is exhausted is therefore closed.

## Probes

64 HTTP connections beyond `--max-connections` were served like any other, so keep-alive clients took them and `/livez` was
reset. They now carry one request each, and only a probe is executed. That alone leaves connections that send nothing, so a
new one replaces one that is silent for 100 ms. Replacing the oldest at once would close a probe that is not yet read
during a reconnect storm; with the minimum age, connections wait in the kernel's accept queue in order instead. Silent
connections leave that queue at 640 a second. A separate port would avoid that delay, but every deployment would have to change.
