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

**Test.** `TestLoadBalancerThatSelectsPausedReplicasIsDialedAgain` in `client/internal/driver`.
