# history-3: an outage extended no session

**Who found it.** `history`.

**How it showed.** A backup that had been paused throughout an outage of 8 s won the election, and a renewal 3.8 s later found its
session expired.

**Cause.** On resuming it applied the entries in its socket, and took that moment for the last time that the cell served.

**Fix.** A backup counts an applied entry as service only up to 500 ms after the primary has provably run. The proof is a heartbeat
that matches an entry which the log lacked at an earlier time. That also covers messages that a partition delayed, which a measurement
of the pause would miss.

**Test.** `TestDelayedMessagesOfThePrimaryHideNoOutage` in `internal/testing/sim`.
