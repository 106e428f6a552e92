# seed-727: two quick failovers extended the session leases

**Who found it.** Seed 727 of `TestSeeds`.

**How it showed.** A restarted voter was admitted by its vote, caught up, and won the next election 200 ms later. It extended all leases by 8 s,
although the cell had been without service for half a second. Sessions expired late, never early.

**Cause.** It applied a stamp before a heartbeat had proved contact with the primary. `recordService` took the unset `provenAt` for a time, so
`servedAt` became 500 ms after the origin of the clock, and hid the outage that the peers had reported.

**Fix.** A backup records no service until `provenAt` is set. The peers' reports then apply, as for any winner that has seen no service.

**Test.** `TestSecondFailoverToARestartedVoterExtendsNoLease` in the simulation.
