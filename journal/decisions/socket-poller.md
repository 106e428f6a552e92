# One goroutine for many sockets

**Problem.** With a goroutine for each socket, every message costs a read that fails, a park and a wake-up, and every burst of
responses a new goroutine. At an eighth of the reference load the cell used two thirds of the CPU, so most of it was paid for
each wake-up and not for each request.

## Waiting

These options were compared by reasoning about the runtime, not by measurement.

| Option | Decision |
|---|---|
| A raw blocking `epoll_pwait2` | Cheapest, but the loop keeps its processor while it waits. Five replicas in a process with two processors would starve everything else |
| The epoll descriptor inside the runtime's poller | Every packet would wake the runtime's polling thread, even while the loop sleeps between paced rounds. Its timeouts are whole milliseconds |
| **A blocking call through the scheduler** | Chosen. Calls that cannot block are raw. Without `epoll_pwait2` (before Linux 5.11), `ppoll` gives the same precision for one more call |

A loop in a blocking call keeps its processor until the runtime's monitor thread takes it. Two loops that each woke a goroutine before
a wait of 1 ms found it still waiting after 1.9% and 4.1% of the rounds with `GOMAXPROCS=2`, and after 0 to 1.2% with 3 or 4. The machine
had a load average of 100, so this is only a lead. One more processor for each loop would also add garbage collector threads.

To avoid the second option's wake-ups, a socket also leaves the runtime's poller: its descriptor is duplicated and the original closed. A request
then costs one `recvfrom` and one `sendto`. Level triggering makes a second read needless, and makes a budget for each round safe.

There is no switch between epoll and goroutines. The type of each connection decides, so a wrapped or in-memory connection
just works, and so does a TCP connection for which no descriptor is left. The cost is that a wrapper silently selects the slower driver.

## crypto/tls without blocking

Each row was read in the source of Go 1.26.

| Fact | Consequence |
|---|---|
| A read error that is a timeout is not final, and a partial record or handshake message is kept | The connection below TLS returns one when it has no more bytes |
| Every write error is final | TLS writes into memory, and the socket queues what the kernel refuses |
| `Read` returns at most one record, and can hold further ones, also from the handshake | Each round reads until the timeout error, and `Wait` returns a new socket once |
| `Read` itself writes the answer to a KeyUpdate. Its limit of 16 useless records restarts after any data | The answer is flushed. A sender that requests answers without reading them is disconnected |
| `Close` writes an alert, with a deadline of 5 s | It is never called |
| The input buffer never shrinks | A connection that has received a 16 KiB record keeps about that much |

`BenchmarkOpenLoopEcho` compares epoll, the goroutine driver and blocking reads at a fixed rate:

```sh
go test ./internal/network/poller -run '^$' -bench OpenLoopEcho -benchtime 250000x -connections 5000 -rate 25000
```

These are the ranges of three runs on 8 cores of a quiet virtual machine, at commit `d556e1e`:

| Server | CPU for each request (µs) | Median (ms) | p99 (ms) | Bytes for each connection |
|---|---|---|---|---|
| Epoll | 26-28 | 0.14-0.20 | 2.8-4.2 | 9,200 |
| Epoll, rounds of 1 ms | 20-24 | 1.0-1.1 | 2.6-3.5 | 9,200 |
| Goroutine driver | 79-81 | 0.27-0.29 | 1.6-1.7 | 12,900 |
| Goroutine driver, rounds of 1 ms | 63-64 | 1.1 | 3.0-3.2 | 12,000 |
| Blocking reads | 54-56 | 0.24-0.26 | 2.6-3.1 | 17,800 |

Epoll halves the CPU time and the memory of blocking reads. Its p99 is no better.
