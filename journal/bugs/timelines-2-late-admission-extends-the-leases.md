# timelines-2: a failover after a late admission extended every lease

**Who found it.** The tester `timelines`.

**How it showed.** A voter restarted, was cut off for 5 s, caught up, and won a failover of 60 ms. Every session gained 5 s.

**Cause.** The fix of [extensions-1](extensions-1-delayed-admission-hides-an-outage.md) dated the answer to an admission request at the voter's start.

**Fix.** A replica keeps the times of its last 256 statuses. A peer's status counts as sent at the time of the status that it echoes, which no delay in a socket can raise.
Taking the later of the own and the reported time would not have helped, because reports were dated at the start too.

**Test.** `TestFailoverAfterALateAdmissionExtendsNoLease` in the simulation. When the restarted voter won in the tester's script, 3 of 4 failovers extended the leases before, and 0 of 4 afterwards.
