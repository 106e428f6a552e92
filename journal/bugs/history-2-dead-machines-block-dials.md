# Dials of dead machines used up short leases

**Found by** the tester `history`.

**Symptom.** Sessions with a lease of 5 s or less expired after a 25 s outage if two of five machines stayed down.

**Cause.** With an empty budget, a pending dial blocked all others, and a dial of a dead machine is pending for 3.5 s.

**Fix.** The [rule for dials](goclient-5-dial-budget-loses-sessions.md): only a dial with a TCP connection delays the next, in proportion to the lease.

**Limit.** If the machines of the majority dropped packets too, TCP repeats a pending connection attempt only after 1-2 s, which can exceed a lease of 1-2 s.

**Test.** The cases `unreachable` of `TestEveryClientReachesAMajorityWithinItsLeaseAfterAnOutage`.
