# Client reconnection under overload

## Problem

A drill with 210 clients and TLS collapsed for 50 s on a machine with a load average of 220, with 575 reconnects. The first
client closed any connection whose probe was unanswered for 3 s, dialed again and resent its requests.

`TestSlowGatewaysCauseFewHandshakes` reproduced that on virtual time with gateways that run once every 8 s. It was a livelock:
each handshake completed, and each connection was closed before its first reply.

| One client, 200 reads in 60 s | Handshakes | Copies sent | Reads |
|---|---|---|---|
| Fixed 3 s silence timeout | 155-160 | about 13,500 | failed at their 5-minute timeout |
| Adaptive timeout, extra connections retained | 5 | 239-243 | all completed |

## Choice

- The silence timeout of an endpoint is 3 times its longest recent probe or handshake, from 3 to 30 s. A timeout counts as a
  sample, so it triples. The estimate is per endpoint, because one paused replica says nothing about the others.
- Closing a connection is not urgent: a replacement is dialed as soon as a probe is late, and requests are hedged long before.
- While fewer than two connections are usable, and for 10-30 s after none was, the client keeps every connection. Gateways push
  their status, so an outage costs one handshake for each endpoint. Dialing in turn once a second, as first planned, would cost
  40,000 handshakes a second with 40,000 clients. This change was not measured separately from the timeout.
- Concurrent dials are staggered by 0.5, 1, 2 and 4 s. A handshake may take 15 s, since abandoning a queued one wastes the
  gateway's work, but a TCP connect only 3.5 s, since the kernel's backoff would delay the recovery from a partition.

## Restored cells

A client adopts another cell ID only from a serving gateway, and only while no gateway of its current cell is usable. It then
ends its sessions, watches and calls with `ErrCellReplaced`. A permanent failure would be simpler, but would require restarting
every worker after a restore.
