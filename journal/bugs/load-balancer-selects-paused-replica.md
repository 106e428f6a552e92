# A load balancer that selected a paused replica blocked the Go client for 15 s

**Found by** reading the client's dialing rules.

**Symptom.** A client with one endpoint lost its connection. The next one led to a paused replica, and it waited for the handshake timeout,
which exceeds the default lease.

**Cause.** An endpoint has one dial at a time, and only the dial of another endpoint could join a slow one.

**Fix.** If the sole endpoint of a client that has reached its cell is not known as a member's own address, an unanswered dial opens another socket
every twelfth of the lease, up to five at once. Each further one replaces the latest. The first accepted one is used. A shorter timeout was rejected, because it gives up the position
in a busy replica's queue.

**Cost.** In a reconnect storm, such a client can wait in five queues, like one that lists five replicas.

A first version stopped at five sockets, which all lead to two paused replicas of five once in a hundred dials.

**Limit.** The first dial of a new client, which has no session, is not repeated.

**A sticky load balancer (open).** If it always selects the same replica for a client, the client dials the addresses that the voters advertise.
If it cannot reach those, or may not follow them because it lacks TLS, every packet that it can send arrives at the paused replica. The rest of
the cell then receives what it would from a crashed client, whose locks it must free. No change of the client or the cell can keep that session.

**Test.** `TestLoadBalancerThatSelectsPausedReplicasIsDialedAgain` in `client/internal/driver`, and
`TestClientsBypassAStickyLoadBalancerAtAdvertisedAddresses` in `internal/clientcore`.
`TestSessionsSurviveAPausedReplicaBehindAStickyLoadBalancer` is the expected failure.
