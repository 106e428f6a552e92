# Balancing the clients

**Problem.** On [separate machines](../measurements/tree-at-scale.md#what-stands-in-the-way), one of five voters had 39% and 62% of the requests in two runs with kills. With gateways, shedding sent 17-22% of the
operations to another zone.

**Cause.** Two voters should take turns as the primary, while three keep the clients. The logs of seven runs on five voters show that a voter with clients still won up to three of 20 elections. In the simulator that
happens when the idle voter lacks the killed primary's last entry. A third of the fleet then moves, mostly to the other two serving voters, and only a random rebalancing every five minutes returned it.

## What each change gained

The scenario is `killed primaries` of `TestFlowControl`: the reference load and six kills, with 14,000 packets a second on each link. A run has a p99 of 34-38 ms, or it collapses to 1.2-2.3 s.

| Change | Result |
|---|---|
| None | 8 of 30 seeds collapsed |
| **The first candidate sends the missing entries to a much better one**, which then wins | 3 of those 8 still collapsed, and so did one other seed |
| Also, **a backup refers its excess clients to backups with fewer** | 2 of the 30 collapsed. Both did so at the first kill, when a quarter of the clients must move |
| Referrals, with all clients on two voters at first (`clients gathered on two voters`, 30,000 packets a second) | The busiest link fell from 12,200-13,400 to 8,900-9,000 packets a second |

The copy of the entries is the message of a cold start, limited to the failed primary's term and to 256 KiB. It equals a delayed append of that primary, and costs half a round trip.
A transfer after the election was rejected unbuilt, because it is a second outage.

A voter counts the connections with a request in each second, and not the requests: one heavy client would otherwise make all others move, wherever it went. The count travels in the voters' probes.
A voter refers `(own - other) / voter count` clients to each other one, at most once in 4 s. That needs no mean, and also converges if clients follow only the referrals within their zone.
A referral shares the packet of a reply. A former primary gets none for 10 s, so that it wins the next election.

Referrals first ran beside the older rule, by which a busy primary sent all its clients to an idle voter. Both then moved clients to that voter, and one seed had a p99 of 886 ms at 17,000 packets a second. The older rule is gone.

## Four links are worse than three

After a kill, four voters run, and one is the primary. A fourth link can therefore only be the primary's. We let clients stay on the primary, and referred them to every voter, once in 2 s.

| Six seeds | p99 at 17,000 packets a second | At 14,000 | Handshakes in six kills |
|---|---|---|---|
| Three backups serve | 31-32 ms | 34-37 ms | 5,300-5,900 |
| All running voters serve | 340-853 ms | 1.5-2.2 s | 16,900-19,800 |

Each kill then moves clients and their watches, and the new primary's link carries them beside the backlog of the cell. TLS resumption cannot help: a restarted voter has lost its ticket keys, and
the limit is the packets, of which a resumed handshake has about as many.

## A member that sheds for long, or repeatedly

A shed client still uses its standby at once. It now also adds up the time for which it is shed, and avoids the member after 2-6 s of that. The avoided member only moves behind the others in the order of endpoints,
so the existing scheduler and its budget dial the next one of the zone. Without zones the standby is as good as any member, and nothing is dialed unless both shed.

| One of twelve gateways, for three minutes | Time of its clients outside their zone | Handshakes for each |
|---|---|---|
| Sheds always | 100% before; 3% | 4.2 |
| Sheds for one second in three | 33% before; 2% | 4.8 |

The avoidance first ended on time even if the member was still shedding. Clients then preferred a second shedding member, and 6% of them used one at any time.

A client that a stall of 100 ms had shed learned of its end only from the push of the status, which took 2.8 s for all connections. That push now spends no time on the connections that have the current status.

On separate machines, 6.9% of the large fleet's operations then crossed zones, against 12-34% before. That run preceded the faster push.
