# The Java client

**Problem.** A Java worker on the JDK's `HttpClient` needed 90 lines of protocol, and still lost its shards when a replica paused or the CA changed.

**The HTTP/2 library** had to be in Debian, and to leave the connections to the client, because the overload rules are about connections.

| Option | Finding |
|---|---|
| The JDK's `HttpClient` | In Java 17 it cannot close a connection, has no HTTP/2 with prior knowledge, and fails open requests at a `GOAWAY` |
| OkHttp 3.13, Apache HttpClient 5 | Not tried. Both have a pool with its own retries and dials, which the client would have to work around |
| Netty 4.1 (chosen) | One channel is one connection, and one thread holds all state. Debian's build has no ALPN, so TLS is the JDK's `SSLEngine` |

**Delay causes a health check, and no second copy.** A response that is 0.5 s late makes the client ask both of its replicas for `/v1/discovery`, which they answer
from memory. Requests move only if their replica is silent for 1 s more or is not ready, and the other one has answered. The Python client instead resends after 2 s, which
doubles the load of a cell that is merely slow. Only a renewal is hedged, once at a time.

**Streams.** A connection has 250. Fixed shares for renewals (16), releases (8), calls (32) and waits (190) keep any number of watches from delaying a renewal.

**Left out.** The client prefers members by zone label, and does not measure round trips. An unknown outcome without a request ID cannot be repeated, unlike in Python, whose
error carries the secret of an internal session. Administration is left to the command line.

**Mistakes found in review.** A preparation completed its future under its own monitor, which could deadlock with a cancellation. A step of the wall clock, which the lease
reads to notice a suspend, could expire a session. Watches that an outage had refused resumed one a second, because the start of a stream did not count as an answer.

**Drill.** `examples/java-worker/faults.drill` passed with three Java workers beside 100 Go workers, on two saturated cores. Only the worker that was paused beyond its lease
joined again. The six kills of the primary and a 14 s pause of a backup cost no Java worker its session.

**Timing.** Seconds, as the range of four alternating rounds including the first, against one replica of three without TLS, all on 12 cores. Every read was checked. Plain HTTP is the JDK's
client over HTTP/1.1, with one connection for each call in progress, and without request IDs.

| Files | Bytes | Calls at once | Write | Write, plain HTTP | Read | Read, plain HTTP |
|---|---|---|---|---|---|---|
| 2,000 | 100 | 1 | 4.0-6.6 | 5.5-7.1 | 0.9-1.3 | 2.8-3.1 |
| 20,000 | 100 | 32 | 2.6-4.1 | 1.7-2.7 | 0.5-1.5 | 1.0-1.1 |
| 300 | 262,144 | 1 | 1.6-2.1 | 1.5-2.0 | 0.3-0.8 | 0.6-0.9 |
| 1,000 | 262,144 | 32 | 2.3-3.9 | 1.8-2.7 | 0.5-0.5 | 0.2-0.3 |

The widest gaps are in the concurrent transfers of large files, up to 2.1 times. There one connection competes with 32, and the replica's window of 256 KiB admits one upload at a time.
I have not measured how much each of these contributes. Reading each body into one array of its final size, which saves two copies, was not kept: 2,000 large reads on
two cores took 1.5-3.6 s with it and 1.9-2.9 s without, apart from the first round.

**Under kills.** 1,000 Java clients in two JVMs and 1,000 Go workers of the drill ran side by side, under TLS, while the primary of five replicas was killed ten times in 30 s. Each group made 1,000 writes of 100 bytes
and 1,000 reads a second, and each Java client also held a lock that fenced its writes. All processes shared 12 cores. No call failed, and no Java session was in jeopardy.

| Run | p99 of Go (ms) | p99 of the two JVMs (ms) |
|---|---|---|
| 1 | 21 | 22, 22 |
| 2 | 54 | 54, 50 |
| 3 | 31 | 31, 31 |
| 4, at a later commit | 26 | 28, 26 |
| 5 | 22 | 25, 23 |
