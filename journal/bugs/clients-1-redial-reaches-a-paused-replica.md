# clients-1: behind a load balancer, Go clients left healthy replicas for a paused one

**Found by** the tester `clients`.

**Symptom.** With one of five replicas paused, an outage of 5.4 s expired 21 to 30 of 60 sessions.

**Cause.** A client reconnects each second while its gateway has no primary, until a dial reached the paused replica and took 15 s.

**Fix and test.** Those of [the hedged dial](load-balancer-selects-paused-replica.md). With it, three runs lost no session.
