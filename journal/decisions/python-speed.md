# The speed of the Python client

**Problem.** 32 threads wrote and read 20,000 small files in 29 s, where a Go program on plain HTTP takes 2.3 s. The aim was three times that.

All figures are seconds for those 40,000 calls on 8 cores, with three replicas on the same cores. They are single runs; the [manual](../measurements/earlier-releases.md#bursts) has the final three.

| Step | 32 threads | asyncio |
|---|---|---|
| `http.client` | 29 | |
| A parser without `email`, 64 idle connections instead of 16, and no mutex on the path of a read. I did not time these separately | 14.1 | 5.9 |
| Fewer objects and calls: one pattern for the headers, no `dataclasses.replace`, no enum lookups, and a semaphore without `asyncio.timeout` | 11.0 | 5.5 |

A write then queued twice in asyncio, for the internal session and for a connection. Queuing it once, before it has an ID, cut the user time of 20,000 writes from 3.8 and 4.3 s to 2.9 s, on two cores.

**asyncio meets the aim, and threads do not.** What remains is the handover of the GIL between cores. Each system call releases it, and the next thread starts on a core with cold caches.

| Experiment with 32 threads | Seconds | Context switches for each call |
|---|---|---|
| The client | 11.0 | 4.7 |
| The client, with its process on one core (`taskset`) | 3.8 | 1.3 |
| No client: `send`, `poll` and `recv` on bare sockets, with nothing parsed | 5.4 | 6.3 |
| The same with a blocking `recv` instead of `poll`, which has no timeout under TLS | 3.8 | 4.3 |
| The threads hand each call to one thread with the asyncio client | 10.2 | 4.5 |
| The same, and that thread wakes the callers in batches | 8.9 | 4.2 |

I had expected the last two to reach the speed of asyncio. They miss the aim too, and would put [renewals behind all other calls](python-asyncio.md). A library must not set the affinity of its
caller's threads. A threaded program with many small files should use transactions and `get_files`, which take 128 files in one call.

A `recv` before the `poll` saves a system call if the response has already arrived. It lowered the context switches for each call only from 6.8 to 6.3, in one run each on a busy machine, and was not faster.
A lock that lets one thread at a time run the client would remove the contention for the GIL, but every other wait of the client would have to release it. A prototype hung at its first writes, and was dropped.
