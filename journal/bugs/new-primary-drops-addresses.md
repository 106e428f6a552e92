# A new primary published a member directory without the other members' addresses

**Found by** a measurement of the frames that gateways push after restarts.

**Symptom.** For up to a second after a restarted replica became the primary, clients were told no address but its own.

**Cause.** The directory is not stored, and that primary had not received one yet.

**Fix.** Each advertisement also carries the sender's directory, and a primary without one adopts it first. Earlier releases ignore that field there.

**Test.** `TestRestartedReplicaThatBecomesThePrimaryKeepsAllAddresses`.
