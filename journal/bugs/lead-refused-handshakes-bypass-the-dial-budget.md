# Refused handshakes bypassed the dial budget

**Who found it.** The list of known bugs, as a lead.

**How it showed.** In the pool's model, a client that every gateway refused made 170 handshakes in a minute.

**Cause.** Every failed dial counted as one that costs the cell nothing.

**Fix.** A dial that a gateway refuses, for its credentials or at the connection limit, delays the next one like an accepted dial.

**Cost.** A client that was refused for a long time connects up to a quarter of its lease after the cause has ended, instead of about 0.6 s.

**Test.** `TestRefusedHandshakesCountAgainstTheDialBudget` in `internal/clientcore`.
