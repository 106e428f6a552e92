# Both Python APIs run the same coroutines

**Problem.** An asyncio program had to call the threaded client through `to_thread`. A cancellation does not stop a thread, so a worker kept writing after its
handler was cancelled. A second client would have repeated 3,000 lines of rules, with about 20 fixed bugs in them.

| Option | Finding |
|---|---|
| A core without I/O, and two drivers | Every rule that waits (retries, renewals, the worker's requests) becomes a state machine written by hand. That is a rewrite of tested code |
| One asyncio core, which the threaded API runs on a background thread | The least code, and no mutexes. But every renewal would queue behind all other I/O of one thread, which waits up to 5 ms for the GIL after each system call while the application computes. Each call also costs two more thread switches |
| Generate the threaded code from the asyncio code | Two copies in the repository, and cancellation has no textual equivalent |
| Coroutines that wait only through a `Runtime` (chosen) | With asyncio they run on the caller's loop. With threads each wait blocks, so a coroutine is never suspended and one `next()` runs it to its end |

Only the last was built. The runtime has conditions, a lock, a socket poller and `spawn`. The threaded classes forward their methods, with the same signatures for the type checker.
The threads, the signal handling and the behavior at the thread limit are as before, and the earlier tests passed with only their access to internals changed.

**HTTP.** The standard library has no HTTP client for asyncio, and the package has no dependencies. `_http.py` parses responses without I/O, so a read that timed out or was
cancelled can continue. Both APIs use non-blocking sockets, so dials, TLS and dormant connections are also written once.

**A cancelled write.**

| Option | Finding |
|---|---|
| Wait for the outcome before raising | `asyncio.timeout(0.1)` would take 30 s in an outage |
| A subclass of `CancelledError` | `asyncio.timeout` in 3.11 compares the type by identity, and would raise no `TimeoutError` |
| An attribute of the `CancelledError`, read by `get_write_error` (chosen) | It maps to the two errors that a timeout has. An exception without the attribute counts as unknown |

An unknown outcome keeps its result and retires the client's internal session, which then lives for 10 minutes. Cancellations are far more frequent. My first version retired the session
whenever `get_write_error` was called, and had over 400 sessions after 30 s of writes with random timeouts. Now nothing happens until 1,024 further writes have started. Then an unclaimed result is dropped, and a claimed one
retires the session. In that run, under kills and pauses, 1,310 writes were reported to have had no effect and none had, 643 unknown ones were repeated without a second execution, and 3,251 cancelled
lock calls leaked no lock.

**A handler is cancelled in the same step in which its shard becomes inactive.** One step later, the handler could already have noticed and entered its `finally` block, and the
cancellation would abort the write that saves its state.

**A cancelled read of a watch keeps its stream and its silence deadline.** Otherwise a loop with a timeout of 1 s would dial every second, or never leave a paused replica.
