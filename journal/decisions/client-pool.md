# The client's pool as a pure state machine

**Problem.** The pool had over ten mechanisms that inferred congestion from latency, and the simulator could not run it. On virtual
time (`client/flow_control_test.go`), the read after a 4 s outage waited 1.15 s, the one after ten `OVERLOADED` replies 1 s, and 100
concurrent reads of 256 KiB 125 ms, although the cell was idle. A release waited indefinitely behind a session's 8,192 writes.

**Choice.** `clientcore.Pool` takes time and randomness as inputs and calls a `Host`. The gateway's credit replaces the pacer, its relapse
counter, the batch boundaries and the deadline rules. Each call is in one heap, of timers or of calls that wait for credit, so a
client has one timer. The release uses the part of the cell's 16,384 request numbers that no cancellation can need.

## Which rules are needed

`clientcore/fleet_test.go` runs 30-500 pools against a model of five gateways: links with a packet limit, bare acknowledgements, loss and
retransmission, and handshake queues. Rates are scaled from 6,000 and 40,000 clients. Each row removed one rule. The rows come from
successive versions of the pool, and each compares runs of one version. The model has no consensus, so a full link loses packets
but causes no election; the former pool cannot run in it.

| Rule | Scenario | With | Without |
|---|---|---|---|
| Obey the send interval, and stretch probes by it | Six pauses at 9,000 packets a second | p99 1.5 s, 838 drops, 876 hedges | 5.5 s, 7,673, 5,554 |
| Retries lie on a grid that the pool's calls share | 20 s of `OVERLOADED`; 2,171 packets without a fault | 3,362 packets | 32,416 |
| A new call starts at its lane's backoff | The same | 3,362 | 12,572 |
| Two retries after `OVERLOADED` for each completed call | Three times the capacity, 10,700 reads | 8,207 retries | 90,103 |
| No third connection within 3 s of a late or refused reply | The same, 40 clients; measured together with the row above | No handshake | 120 |
| Hedge budget | Replies take 5 s | 3,414 packets | 4,866 |
| One probe for each prompt reply | The same | 3,414 | 5,409 |
| An open read stays about 2 s after a move | Gateways lag in turn | 1,719 moves | 2,673 |
| Leave a new primary after a random delay | First 400 ms after a kill | No move | 78 |
| Avoid a failed endpoint for 1 minute instead of 2 s | Five kills of the primary, 240 clients, six seeds | 213-237 handshakes | 262-298 |
| Return to the home gateway | Eight kills of backups; four silent backups | 758 handshakes; at most 76 of 240 clients on one backup | 1,075; 93 |
| After a round of failed dials, one dial in about 8 s | All replicas down for 30 s, 500 clients | All renewed after 508 handshakes and 6.9 s | 1,307 and 9.4 s |
| An idle client dials its standby later | One kill, 500 idle clients | Under 50 handshakes a second | 82-121 |
| A renewal is hedged after at most 1 s | The packet limit, six seeds | Oldest lease 6.0-7.0 s | 6.2-8.1 s; kept as slack |

The two rules for overload were missing at first. Five machines showed that, with about 20 attempts for each operation and 7% of
the CPU in handshakes.

A restarted primary has no clients, so it wins the next election. The second five kills therefore caused no handshake and no move.
The price is that three gateways carry all clients while the kills continue. Returning clients to the fourth would cost handshakes of
two fifths of the fleet at each kill, for a gateway that is down or catching up half the time.

**Dropped.** A pause in dialing after a slow handshake saved 3% of the handshakes when all connections were reset. Raising the probe
delay at once after a late probe saved a fifth of the hedges behind the packet limit, but no scenario failed without it. TLS resumption
was already on, and [saves little](tls.md).

## Credit alone is not enough

`TestOverloadDoesNotDelayRenewals` queues requests before they reach the gateway, as a slow uplink does. No gateway can see that queue,
so one rule that uses latency remains: a reply that is 400 ms late admits no further copy, and any other admits two. It delays no lone
call, and the window doubles in each round trip afterwards.

| Window | Longest queue; the limit is 4 s |
|---|---|
| For each connection | The session entered jeopardy: a stall activated the standby, whose fresh window admitted the whole backlog |
| For the pool, counting calls | 2.8-10.2 s in 100 runs: hedges were not counted |
| For the pool, counting copies | At most 3.25 s in 100 runs |

**A wrong bound.** The first scenario allowed 1.5 times the fault-free packets. Retries that are under a second apart cost 1.6 packets
a second whatever the call rate, so the bound is 2.2 extra packets for each client and second. Replies of 5 s first cost 4.9. Each
late reply ended the stall and permitted another probe, and each renewal went to all five gateways. They now cost 2.1.

## The driver

TLS records are collected in a buffer and written separately, because `tls.Conn` cannot resume a partial write. The caller makes one
nonblocking write, and a goroutine starts only for a remainder or for frames that others appended meanwhile. A call has one hand-off
instead of two, and no timer of its own. It allocates a channel, because a free list would need the mutex again after the wake-up.

**Rejected unbuilt.** Go's reader makes a second system call for each response, which returns `EAGAIN`. Staying inside one
`RawConn.Read` would save it, but with edge-triggered polling a FIN that arrives with the data would go unnoticed until the next write.
