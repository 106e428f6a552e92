# HTTP/2 on the socket loops

## Problem

At the reference load, `rookline` over HTTP had a p99 of 489 ms under kills and used 8.1 cores on five 4-core machines. The framed protocol
needs about 4. There were two separate causes.

- **Goroutines.** The HTTP/2 server of `net/http` passes a request from a reader to a connection loop, to a handler, back, and to a new
  goroutine that flushes. `selectgo` was 8% of the cell's profile, the scheduler 10%, and `futex` 6%. Every handler also grew a new stack.
  With 600 workers, the new server's packets equal those of the framed protocol, so the protocol itself is not the cost.
- **Clients on the primary.** A fifth of the fleet used the replica that was killed. Those clients made a TLS handshake during the election,
  and another on the path of a call when they returned 2 s later, usually to the next victim.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Tune the handlers | They were a fifth of the profile |
| A goroutine for each request behind our own event loop | It keeps two hand-offs between threads, and a read could not execute on the loop |
| Handlers as callbacks | Every route would be written twice, or lock waits would become state machines |
| **Handlers as coroutines of the socket loops** | The handlers stay as they are, for both versions of HTTP |

## Decisions

- `golang.org/x/net/http2` parses all frames and header fields. Its server cannot run without goroutines, so `http2server` adds the states
  of streams and flow control. It passes 141 of the 145 cases of h2spec 2.2.1. Two of the others test priorities, which RFC 9113 deprecates,
  and one expects no HTTP/1 on the port. The fourth found that a handler outside the loop released its stream a round late, which is fixed.
  A later run failed the case of a wrong `content-length` once, probably because the route `/` answered before the body had arrived.
  That case passed 100 of 100 runs on a route that reads its body.
- An HTTP/2 connection is a `connection` of a socket loop, and so shares its pacing, its bounds on memory and its evictions.
- A route stays on the loop only if it is marked. A forgotten mark costs speed; the opposite default would let a new route block the loop.
- HTTP/1.1 stays with `net/http`. Its framing is where parsers disagree, and it needs fewer hand-offs.
- A limit on the HTTP/1.1 requests in the gateway replaces the pacer, which sampled the scheduler's run queues. A request holds its slot only
  while the gateway has it, so a slow upload or reader holds none. The limit cannot replace the connections that are reserved for health
  checks: those bound descriptors, and are needed before any request has been read.
- The primary marks its responses. A client connects to another replica in the background and then moves. A standby connection would
  double the connections and their pings. Session resumption [saves little](tls.md), and nothing after a restart.

## Mistakes

The first draft queued up to 256 KiB of a response in the socket and then released the gateway's charge. Many honest readers of large
files would have exceeded the bound on uncharged memory, and been evicted. Now the unsent part stays with the handler, and so stays charged.

## Runs

`rookline --set protocol=http --set files=100000 --set faults=7 --set serve.gomaxprocs=4` with 6,000 workers and a CPU profile, all on one
32-core machine. The versions ran alternately, and every run passed. The p99 is that of reads, which was the worst.

| Version | Cell, cores | A gateway, cores | p99 (ms) | p99.9 (ms) | Peak MB |
|---|---|---|---|---|---|
| Before | 9.05, 8.86, 8.59 | 1.94-2.07 | 120, 114, 96 | 440, 338, 360 | 807-851 |
| Socket loops, and clients leave the primary | 5.47, 4.97, 4.93 | 1.33-1.49 | 27, 26, 26 | 37, 36, 41 | 664-692 |

The two changes were not measured separately. Two later ones were not timed: responses reuse their header maps, which were 13% of the bytes
that the loops allocated, and a sequencer check runs beside the read of its lock. Such checks are a tenth of the reads, and took two quorum rounds.
