# reboots-3, -4 and -5: a paused backup behind a load balancer expires sessions

**Who found it.** `reboots`. `3a6293b` has all three.

**How it showed.** 150 Go clients reached five voters through a TCP load balancer, and one backup was paused for 15 s. 11-16 sessions
expired if the cell had had a 10 s outage before (reboots-3), 4-9 with two balancer addresses (reboots-4), and 30-34 with a lease of 3
s (reboots-5).

**Cause.** An endpoint has one socket, and one that leads to a paused replica hid all other replicas behind that address. A sole endpoint
was dialed again only at the silence timeout, which follows the endpoint's old delay and ignores the lease. With several endpoints, the
connections stayed dormant, or stayed on isolated replicas.

**Fix.** While no gateway serves, the pool dials the same address again as a spare endpoint (`clientcore/load_balancer.go`), and replaces
that connection in every twelfth of the lease until one serves. The first socket stays open, so no timeout had to change. An address counts as a
load balancer unless one member advertises it, or the endpoints lead to as many distinct members as the cell has voters.

**Rejected.** Bounding the silence timeout by the lease: a gateway that is slower than the bound would never deliver a reply.

**What failed.** The first version reused the slots of former members. Two spare endpoints then got one index, and the real client panicked.
The spare endpoint of a mere alias also took every dial, because its connections end without a failure. The model checks both now.
With haproxy, sessions with a lease of 3 s still expired if the pause closely followed an outage: the pool probed a stalled connection only
once in 5 s. That interval now shrinks with the lease, and a stalled gateway also gets a spare endpoint. A probe for every stalled renewal left only
453 of 500 sessions safe in the simulator's pause with little CPU.

**Cost.** In an outage, such a client makes one handshake in every twelfth of its lease, and can wait with five more sockets for each
address. So does a client that lists aliases of only some voters.

**Limits.** A load balancer that always selects the same replica for a client still hides the others. A spare endpoint's gateway that answers probes
and reports a primary, but completes no request, is not replaced, because all gateways of an overloaded cell do that.

**Test.** `load_balancer_test.go` in `internal/clientcore` combines addresses, faults, leases and earlier outages.
Behind haproxy, a pause of one backup 3 s after an outage expired 50 of 240 Go sessions before the fix, and none in three runs with it.
The Python client, which hedges each renewal on another connection, lost none of 50.
