# Lost packets between members

## Random loss

**Problem.** A pair of members has one TCP connection, so one lost packet delays every message behind it. On separate machines, 1% loss raised the p99 of `65b3af6` from 28-80 ms to 123.

We built the remedies as a separate program on plain sockets, with the peers' retransmission options. It sent messages of 1,000 bytes in both directions for 60 s, through a
loopback interface that dropped 1% of the packets, under BBR. A *busy* link has a message every 2 ms, as between the primary and a backup under load. A *quiet* one has a message every 100 ms.
The table has the one-way delays in ms, from one run on a busy machine.

| Option | Packets | Busy: p99; p99.9 | Quiet: p99; p99.9 |
|---|---|---|---|
| **One connection** | 1 | 2.7; 9.9 | 65; 91 |
| A second connection for urgent messages | 2 | 2.9; 37 | 57; 91 |
| Each message on both of two connections | 2 | 0.7; 4.4 | 0.7; 5.1 |
| A second message 5 ms later on the same connection | 2 | 2.9; 51 | 1.4; 7.4 |

We expected the stall to be the problem, but on a busy link the next packet reveals a loss, and TCP repairs it within 3 ms. A second connection is useless: its own packets are lost as often, and it is quieter.
Sending twice is the better of the two, but gains 2 ms on the links that requests use, for twice the packets.

Only an election sends urgent messages on quiet links, and it needs two of three answers. In the drill `packet-loss` with the reference rates on twelve cores, the longest outage of twelve kills was 16 ms.
That drill had a p99 of 66 ms without faults and 73 ms with kills, before any change. The largest part of its slowest reads was the clients' own links, which are quiet and have a timeout of 200 ms.

**Decision.** The members keep one connection, and send nothing twice.

## A path that drops large packets

**Problem.** If a path drops packets above some size without an ICMP message, one write of 16 KiB stopped all writes of a backup. Each handshake succeeded, and the resent write stopped the new connection too.

| Option | Decision |
|---|---|
| A second connection for large messages | Rejected unbuilt. The large write would never complete, and a frame of several small messages is a large packet too |
| `net.ipv4.tcp_mtu_probing` | It is off by default, and no socket option enables it |
| Small segments after every silence | Rejected unbuilt. Each partition would leave a network with large frames at 1,024 bytes |
| **Small segments if a replacement is silent at once** | Chosen. `TCP_MAXSEG` on the dial limits both directions, so it does not matter which side notices, or which release the other runs |

With five voters in network namespaces and one large write a second, the longest gap of a backup's small writes fell from 29.8 s, the whole measurement, to 1.4 and 2.7 s in two runs.
In both, the primary then also transferred its role, because its link had been slow.

A snapshot uses small segments only while the connection for messages to that member does.
