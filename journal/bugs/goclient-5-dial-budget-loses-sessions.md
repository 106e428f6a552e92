# The dial budget cost healthy clients their sessions

**Found by** the tester `goclient`.

**Symptom.** After an outage of 22 s, 22 of 300 clients lost their sessions. Two voters stayed down, and a gateway-only member had restarted without a primary.

**Cause.** Any connection that answered ended the fast dials, even if its gateway did not serve. The empty budget then allowed one dial in 4 s, and a
refused dial cost as much as a handshake. The cell leaves a session one lease after an outage.

**Fix.** One rule bounds the wait of a client that no gateway serves, whatever its budget: a dial that no gateway has accepted delays nothing, and the
accepted dials of all members outside the majority share half of the lease. The intervals scale with the client's shortest lease. Such a client also
dials the voters that it has learned of and never reached, whose backoff was up to 24 s.

With two thirds of the lease instead of half, the slowest modeled client needed 10 of its 12 s.

**Cost.** In the modeled reconnect storm, 500 clients make 624 handshakes, and all have renewed after 5.4 s. With two thirds they made 517.

**Test.** `TestEveryClientReachesAMajorityWithinItsLeaseAfterAnOutage` combines two faults of the majority, five of each other voter, and leases of 2, 5 and 12 s.
