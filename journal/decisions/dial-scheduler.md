# One dial scheduler, three sockets and zones

**Problem.** With 100,000 workers on separate machines, the clients of a slow member opened further connections and kept them. The gateways reached their limit of 18,000, the clients went to
the voters, and the cell [collapsed](../measurements/baseline-at-scale.md#the-large-fleet). The Go client started dials from four places: the schedule, the placement on gateway-only members, the survey of the cell,
and the driver's hedges behind a load balancer. Only the first had a budget. No client knew about zones.

**Choice.** One function, `maybeDial`, starts every dial except those of the survey, and all obey one limit of three sockets. The pool has one of three needs: service, a standby, or a better member.
One order of the endpoints selects the active connection, the standby, the next dial and the connection to close. A load balancer's address is an ordinary endpoint that can appear several times.
The second scheduler, the hedged dial and the redial of load balancers are gone. The code still grew from 1486 to 1840 lines, with zones, distances, referrals and the rules below.

## The amplifiers

`clientcore/large_fleet_test.go` runs 150 idle clients against five voters and twelve gateway-only members. The numbers are TLS handshakes in two minutes.

| Fault | Before | First version | Now |
|---|---|---|---|
| One gateway runs only once in 2.5 s | 42 | 0 | 0 |
| All gateways do | 1,071 | 1,863 | 150 |
| All gateways answer probes at once, and calls after 5 s | 1,275 | 1,095 | 150 |

**The cap alone was worse than no cap**, as [expected](proportional-pacing.md#open). A new connection always looks healthy, so it replaced an old one, failed in the same way, and was replaced.
These rules ended that:

| Rule | What it changed |
|---|---|
| After both gateways have failed and recovered, the next urgent dial waits 3-4 s for a minute | 1,863 and 1,095 handshakes became 125 and 150. Counting only recoveries without a new connection left 507 and 421 |
| A dial that a gateway-only member has accepted is not replaced at once | Those 125 handshakes had all been at voters |
| A third connection stays open for about 20 s after a fault | Without it, 13% of the runs of `TestSlowGatewaysCauseFewHandshakes` exceeded their 7 handshakes |
| Dials are cancelled only after an outage | Cancelling them at each recovery failed that test in over half of the runs |
| A silent standby counts as working until the silence timeout | The 42 above. It was not measured by itself |

**Those delays then cost sessions.** With all twelve gateways paused, 15 and 20 of 85 real clients lost theirs: 4 s until the next renewal, 4 s for a busy cell, and two dials of paused gateways.
Every new client without TLS had also counted as one of a busy cell, because its survey ends with two connections. One deadline now ends all such delays a quarter of the lease after the need
began, or a third if both gateways answer probes. `TestSessionsSurviveRepeatedPausesOfAllGateways` had a lease age of 11.2 s, and now has under 9.

## An outage

A client that no member serves cannot tell an outage of the cell from a fault of its own two members. It must keep dialing, and with three sockets it cannot keep what it has dialed.

| Option | Result |
|---|---|
| TLS session resumption | It was already in use. It [saves a third at best](tls.md), and nothing after a restart |
| Stop once the sockets reach a majority of the voters | Kept. A pause of five voters costs one dial instead of three. The simulator found a client that stayed for good with three removed members, so each other endpoint still gets a dial every 57 s while members report no primary |
| Mark the dial as optional in the TLS hello, so that a member without a primary refuses it before the key exchange | Kept. An outage of 30 s costs 20 refused dials for each client, and no handshake |

**Cost.** A dial counts toward the majority only if one member advertises its address, because an unrecognized load balancer could lead all three sockets to two failed voters. A client that lists other
spellings of the voters' addresses therefore dials 11.3 times in a pause of 15 s, where it opened three more sockets before. The limit of that test rose from 3 to 13 dials. The abandoned ones are closed before
the voter accepts them, and the listener gives a closed connection no handshake. So at most one waits for each client, instead of three.

Behind load balancers, the model's tests failed in 5 cases over 48 seeds, against 18 before. All have leases of 3 s. The first version failed 29 cases, until two balancers each got the rate of one.

## The limit of a voter

The first limit was 1,000 connections for each core whenever the cell had gateway-only members. With all of those dead, idle voters then refused healthy clients until the cell stopped listing the members:
52 of 100 sessions expired with a limit scaled to 20. The limit now applies only while the voter is busy, and that run loses none. A fleet that starts knows only the voters, so a refusal carries the directory.

The threshold of 10 ms and the 1,000 connections are estimates from the reference load. No run has yet had a busy voter at its limit.

## Zones and distances

The client reads the kernel's least round trip of each connection. The latency of calls or probes would rise in an overload, and every client would then explore the other members at the worst time.
One member stands for its zone. With 20 and 70 ms between three regions, all workers of the `regions` drill had both connections in their own.

A labelled client uses the primary if that is the only voter of its zone. Otherwise a third of the traffic of three voters would cross zones. The primary therefore left the ranks of connections, and became a key of their order.
The survey first closed its sockets in the order of the endpoints, which put most standbys on the last voters. Takeovers behind a packet limit then missed their 14 s in 3 of 18 seeds, and in 1 of 24 with a random order.
The previous client missed them in 1 of 48.

## Real processes

All runs shared 12 cores between the cell and the generator, on a machine with other load. Each figure is one run.

| Drill | Before | Now |
|---|---|---|
| `fleet-start`, 15,000 workers, 6 gateways, kill | Start 47 s, recovery 37 s, 15,847 sessions lost | 11.6 s and 9.6 s, and later 7.3 s and 3.4 s. None lost |
| The same with a pause | Not run | Recovery 3.3 s, none lost |
| `outage` with one outage, and `reconnect-storm`, at full size | Not run | Both passed. The recovery took 1.4 s |
| `rookline`, 3,000 workers, 6 gateways, 3 zones, 8 kills | Not run | Passed. 0% of the operations left their zone |
| `majority-loss`, 20,000 clients | Not run | Passed |
| `majority-loss`, 40,000 clients | Failed: 403 sessions in jeopardy, none lost | Failed twice: 427 and 91 in jeopardy, none lost |

The last row saturates the 12 cores; that drill has needed about 20. At first it did not finish at all, and the kernel spent 77% of the time searching for free ports, because 40,000 clients shared one address.
Each worker process now has its own loopback address, also in the run of the previous client.

On separate machines, 100,000 workers on 24 gateways started in 9.5 s, and were served 6.4 s after an outage of 20 s, with no session lost. Those runs preceded the deadline above.

## Python

The Python client has one request on each connection, so it has no limit of three. It shares the order of members and the reaction to shedding. A connection whose request has timed out now waits for its response,
and a member that holds a renewal gets no further dial for renewals.

That removed the cause that [ledger-1](../bugs/ledger-1-python-dials-with-little-cpu.md) names, but not its effect. In a process that was stopped 94% of the time, through a pause of the cell after which one of three voters stayed paused:

| Sessions | Expired before | Expired now |
|---|---|---|
| 30 | 0 | 0 |
| 90 | 28 | 33 |
| 150 | 97 | 104 |

The process used as much CPU as before, so the handshakes are not what it mostly pays for. The entry stays open.

## Open

- A load balancer that always selects the same replica still hides the others.
- After an outage, a client takes the first member that serves, which is in another zone two times in three. In the model, 39% of the idle clients were in their zone 15 s after a restart of the cell, 87% after 35 s and all after 55 s, with four handshakes each.
