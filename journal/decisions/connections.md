# Client and peer connections

[The poller](socket-poller.md) and [one connection for each pair](peer-connections.md) later replaced the writers and the keepalives.

## Writer goroutines

A replica holds up to 18,000 mostly idle connections. A permanent writer doubles the stacks that the garbage collector
scans, and writing inside `Send` would put a system call per response into the serial router. A `Conn` therefore starts a
writer for each burst and holds pooled buffers only while they have data.

`BenchmarkRequests` in `internal/core/gateway`, TLS on loopback, CPU time of client and gateway together, two runs on a shared
machine: 2.5 and 3.7 us per request with 16 connections 64 deep; 54 and 56 us with 256 connections 1 deep. System calls
were 40% of the profile and decoding requests 4%.

Tried and not kept: reading and writing with `RawSyscall`, to avoid waking the runtime's monitor thread. CPU time of three
replicas per request at about 3,000 requests/s, alternating: 346, 326, 393, 354 us before and 359, 279, 393, 387 us after.
The load average was near 100, so this says little about an idle machine.

## Overload

A fixed limit per client is either too low for one busy client or too high for a hundred. Admission uses the dynamic
threshold of shared switch buffers instead: a client may hold a fraction of what is free.

The first run of `TestSlowReadersFloodsAndPartialFramesLeaveMemoryBounded` delayed a healthy write by 6.7 s, with 616 MiB
resident. Pacing rejections and halving the buffer memory gave 5.5 s and 552 MiB. Thousands of admitted 256 KiB reads were
still executed and then discarded because their connections were full. Checking the connection just before each read gave
1.5 s and 483 MiB, and in a later run 3.8 s and 503 MiB. These are single runs at load averages between 60 and 226. The
remaining delay has not been profiled. Admission is fair, but admitted requests share one FIFO queue.

## Dead peer connections

After a partition, TCP's retransmission backoff can keep a connection unusable for as long as the partition lasted. The
acceptor sends keepalives; an echo would mistake a long queue on a slow link for a dead connection.

The first version closed a connection after 0.6 s of silence. A starved but healthy peer then loses its queued messages and
pays for new handshakes when it can least afford them. Silence now only starts trial dials, and the connection is replaced
if one has a result while the old connection is still silent.
