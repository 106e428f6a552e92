# Pacing clients on a congested link

**Problem.** On [1,000 machines](../measurements/thousand-machines.md) the cell lost nearly every session. Its samples show that each replica's
tunnel carried 15,000-19,000 packets a second and dropped the rest. Without faults a backup sent 9,000-14,000. In the collapse
it tried to send 30,000, while almost no request completed. The limit was in packets: the links carried under 12 MB/s.

**Method.** Five replicas in network namespaces of one 32-core machine, each behind a token bucket (`tc tbf`) that charges
20,000 bytes for a packet and queues 200 ms. `rookline.drill` at full rates with 50,000 files and `fault=pause`, which leaves
two gateways for all clients. A packet socket counted what the replicas sent. With 14,000 packets a second, v0.1.0 lost 39,648
and 39,625 sessions in two runs, against 39,632 on the real machines.

**Cause.** A prompt reply is one packet. After 25 ms the client adds a ping, after 40 ms the kernel a bare acknowledgement, after
50 ms come a hedge and the move of the open reads, and after 200 ms retransmissions. Bare acknowledgements rose from 700 to
37,000 a second within two seconds of a failover. The [window](overload.md) did nothing, because each client had about one call
in progress. Without a primary, each refused call and open read was retried every 0.7 s in a packet of its own.

| Each row adds one change; one run each, 3 pauses | p99 at 14,000 (ms) | At 9,000, with 5 or 6 pauses |
|---|---|---|
| The client sends in batches, up to 1 s apart | 12,313; with 6 pauses, 35,643 sessions in jeopardy | |
| The window allows for calls that wait for their batch | 12,263 | |
| The gateway answers a batch in one packet | 2,349 | |
| A probe that is answered late raises the probe delay at once | 1,947 | |
| Peer connections retransmit after 50 ms, without backoff at first | 1,936 | 39,613 sessions lost |
| Up to 2 s; slower recovery after a relapse; errors batched too; repeated outage notices damped | | None lost, 6 in jeopardy |
| Renewals leave sooner and are hedged after 1 s | | Unfinished after 75 s |
| Only the latest renewal does; silent connections stay open | | Unfinished after 75 s |
| The client sets the gateway's hold; open reads stay on stalled backups | 1,552 | None lost; 33 and 35,407 in jeopardy |
| Slower dials after a relapse; extra connections stay open | 2,006 with 10 pauses | None lost; 0, 0, 0 and 7 in jeopardy |
| Open reads leave the primary even then | | None lost; 0 and 1,337 in jeopardy |

The rows with several changes were measured only together. The retransmission settings gained nothing measurable; they are
kept because each lost packet otherwise stops a peer connection for 200 ms or more. Earlier rows also passed with a queue of 1.5 s,
with one of 15 ms at 12,000 packets a second, and through 14 s without a majority at 9,000, where the replicas sent 2.3 packets
a second for each client.

**Wrong guesses.**

- Pacing requests alone. The responses of one batch still left in separate packets.
- A fixed hold of 250 ms in the gateway. It expired before the first response exactly when the cell was slow.
- Treating renewals generously. Three outstanding ones, each flushing the batch and hedged to five gateways, undid the pacing.
- Moving congested clients to a random replica every 10 s. The handshakes filled the idle links too. Not kept.
- Keeping all open reads in place. A lock wait then stayed on the next paused primary. One of four such runs reported two
  violations of P5, whose details were not saved. Late grants from that cause fit, but were not confirmed.

The client's tests had run without the window, because a latency of zero on virtual time read as "no sample". Fixing that
exposed three faults of the first pacer: 8 s to leave two isolated gateways, a refused write reported as outcome unknown, and
redials of connections that it had just retired.

**Bounds.** A review found four more faults, each reproduced on virtual time in `client/pacing_test.go`. The fixes leave the
values for the default lease unchanged, and the client then passed one run at 14,000 and four of four at 9,000.

| Fault | Fix |
|---|---|
| A 1 s session beside a 12 s one went into jeopardy, because their common renewal waited up to 1 s | The shortest lease bounds the interval and the renewal's wait |
| After the latency rose for good from 0 to 450 ms, sequential reads took 1.8 s each, indefinitely | A minute of late replies raises the minimum latency |
| A client without calls kept its interval, and two reads took 1.5 s two minutes later | Pacing ends a minute after the last congestion |
| A batch could leave while a request was being encoded, which then missed it | A paced request is queued under the pool's mutex |

**Not built.** Pacing that the gateway directs would react within tens of milliseconds instead of a second, but would also
engage in ordinary failovers. A longer silence timeout after failed elections was unnecessary once the links drained.

**Limit.** At 9,000 packets a second, which is below the fault-free demand of two gateways, two of the last ten runs put sessions in
jeopardy. [Bulk transfers](pacing-bulk-transfers.md) has the cost for a single client.
