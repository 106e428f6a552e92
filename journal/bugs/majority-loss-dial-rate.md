# Clients of a surviving minority dialed the dead majority twice a second

**Who found it.** The full-size `majority-loss` drill. The fix of [goclient-5](goclient-5-dial-budget-loses-sessions.md) caused it.

**How it showed.** On one 32-core machine, `3a6293b` passed three runs of three in about 90 s. `4ff7b9f` ended none within 400 s. Its 40,000
clients dialed 30,000 times a second, and the kernel took all cores.

**Cause.** A dial that no gateway had accepted bypassed the dial budget, on the assumption that it costs nothing. On an overloaded machine, dials
stay pending and connections look silent, so the clients dialed faster.

**Fix.** A dial of a listed endpoint bypasses the budget only if it was unreachable, no gateway answers and no dial is pending. Otherwise a client
dials once in a quarter of its lease, which still gets it past a minority in time.

| Budgeted dials | Full-size runs that passed |
|---|---|
| Those that a gateway refused with a reason | 0 of 3 |
| Also those beside a connection that answers | 0 of 3 |
| All, which slowed the clients without a connection and failed four tests of the model | 3 of 3 |
| The fix (`baf6b37`) | 3 of 3 |

Every worker was served 2.3-2.4 s after the cell's return, against 2.1-2.5 s for `3a6293b`, and the generator used 17-18 cores against 19-20. On a
machine that lost a fifth or more of its processor time to other tenants, the fix and `3a6293b` both passed 0 of 3 within 115 s.

**Test.** `TestClientsDialAtTheIntervalOfTheirLeaseInAnOutage`: 10 dials in 30 s, and 40 to 64 without the fix.
