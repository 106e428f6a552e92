# Clients of a surviving minority dialed the dead majority twice a second

**Who found it.** The full-size `majority-loss` drill. The fix of [goclient-5](bug-goclient-5-dial-budget-loses-sessions.md) caused it.

**How it showed.** On one 32-core machine, `3a6293b` passed three runs of three in about 90 s. `4ff7b9f` ended none within 400 s. Its 40,000
clients dialed 30,000 times a second, and the kernel took all cores.

**Cause.** A dial that no gateway had accepted bypassed the dial budget, on the assumption that it costs nothing.

**Fix.** It bypasses the budget only while no gateway answers. A client that is connected to the minority dials once in a quarter of its lease,
which still gets it past that minority in time.

Budgeting only the handshakes that the full survivors refused was the first guess, and failed three runs of three. Budgeting every dial passed
three of three, but slowed the clients that have no connection, and four tests of the model failed.

**Test.** `TestClientsOfASurvivingMinorityDialAtTheIntervalOfTheirLease`: 10 dials in 30 s, and 64 without the fix.
