# Host names and socket options

All measurements are from network namespaces on one busy machine with Linux 7.3. Package `tcpsocket` and Python's `_sockets.py` have the result.

## Reconnecting needs no resolver

**Problem.** The resolver waits 5 s for a silent name server before it asks the next. The Go client's 3.5 s for a dial included the lookup, and
cancelled it. So the client never connected, and a rolling restart cost every client its locks.

| Option | Result |
|---|---|
| A longer timeout | It fails when all name servers are down, and every reconnection waits 5 s |
| Dial the last address first, and look up afterwards | A name that has moved is followed late, and its old address may still answer |
| **Look up for every dial, and use the last answer after 100 ms or an error** | A healthy resolver decides as before. No dial cancels a lookup |

Three gaps remained after that.

- `lockcell status` has 3 s, and is always a first connection. Go's lookups are therefore hedged: after 250 ms, a resolver whose `Dial` refuses
  all other servers asks the second, then the third, then the first again. With the first server silent, `get` took 0.3 s. Python has no such
  hook, and its default timeout of 30 s covers the wait.
- A process had no address for an endpoint that it had never dialed. Clients now look up all configured endpoints at their start, and
  members every connected peer once in 30 s.
- With all name servers silent, two restarted members could not find each other. Until a lookup succeeds, a member now uses the address from
  which the peer has dialed it. The first version recorded that only in the next tick, and the test killed the peer sooner.

A custom `Dialer` of the Go client still gets the name, because it may be a proxy.

## A vanished client

An HTTP watch sends a comment every 5 s. That disables keepalives, and Linux retransmits for 15 minutes. With `TCP_USER_TIMEOUT` of 60 s, the
HTTP/1.1 and HTTP/2 watches of a disconnected machine ended after 61 s. Before, both were open when the run ended after 100 s. A client that
was stopped for those 100 s kept its connection and got all 95 events.

The timeout also ends a connection whose receive window stays closed, although its machine answers: with 1 s, after 1.3 s. So it is no shorter than
the gateway's idle timeout. Peers have three minutes, because the receiver of a snapshot may read nothing for two. Go's listeners use
Multipath TCP by default, whose sockets refuse the option, so ours turn it off.

## Retransmissions between members

These are the retransmission times, in milliseconds, of a sender that writes 100 bytes every 5 ms to a receiver that drops everything.

| Connection | Before | Now, apart from linear timeouts |
|---|---|---|
| New, BBR | 271, 690, 1,522, 3,182, 6,575 | 68, 182, 415, 874, 1,807, 2,831, 3,851 |
| New, CUBIC | 213, 421, 628, 841, 1,052, 1,261 | 68, 189, 419, 885, 1,808, 2,836, 3,857 |
| After a loss and 100 messages, BBR | 459, 583, 827, 1,312, 2,307, 4,259 | 456, 579, 827, 1,344, 2,332, 3,360, 4,380 |
| The same, CUBIC | 91, 155, 220, 283, 351, 420, 483, 611 | 88, 213, 458, 954, 1,945, 2,969 |

The handshake initializes the timeout from the minimum of that moment, so the minimum is now set on the listener and before the dial.

The right column was measured without `TCP_THIN_LINEAR_TIMEOUTS`, which we meant to delete as useless. The CUBIC rows show that it works for
heartbeats, so it stays. It does nothing under BBR or with four packets in flight, and no option changes that. Forcing CUBIC would
override the operator's choice, and was not tried under loss. Two bounds hold in every case: `TCP_RTO_MAX_MS`, whose least value is 1 s, and the
transport's new dial after 600 ms of silence. The simulator has always modelled doubling timeouts.

## The congestion window

With a round trip of 30 ms and an MTU of 1,500, a socket sent 256 KiB once a second, and small messages in between. The table has the times, in
milliseconds, from the third transfer on.

| Interval of the small messages | CUBIC | CUBIC with `tcp_slow_start_after_idle=0` | BBR |
|---|---|---|---|
| 5 ms | 32-37 | 33-39 | 41-49 |
| 50 ms | 34-44 | 34-40 | 47-49 |
| 200 ms | 164-194 | 66-102 | 47-49 |

We expected the window to shrink while heartbeats flow, but it stayed at about 370 packets, also in a real cell. It shrank only after a gap
above the retransmission timeout, as on a client's connection or between two backups. In a cell of three, the median write of 256 KiB took this long in
three alternating runs:

| Gateway | CUBIC | CUBIC with the setting | BBR |
|---|---|---|---|
| The primary | 73.5, 72.5, 73.5 | 83, 77, 72 | 86.5, 79, 83 |
| A backup | 93.5, 79.5, 104 | 71.5, 83.5, 72 | 96, 101, 96.5 |

The only remedy for one socket is to select BBR, which an unprivileged process may do if the system allows it. Its pacing made those writes slower, so
the installation sets the sysctl instead.
