# Watches and lock waits while every backup lags

**Problem.** With 20 kills at `3c9dff7`, the checker reported late takeovers (P5) or late watch events in five of six runs at 5 and
10 times the rates, and in two of three with 400,000 sessions, there while the sessions were being closed. One takeover took 36 s.
Runs with 10 kills had shown none. The histories had thousands of refused lock waits: a gateway that lagged by 400 ms for a
second ended and refused all open reads, and under overload all backups did so together.

| Change | 5 times the rates | 10 times | 400,000 sessions |
|---|---|---|---|
| None | 2 of 3 runs with violations; up to 2,129 late watch reports | 3 of 3; up to 16 late takeovers | 2 of 3 |
| Only a gateway over 2 s behind refuses; clients prefer the most current gateway and reopen within about 1 s (measured together) | 0 of 3 | 1 of 3: one takeover of 19.9 s | 0 of 3 |
| Relayed reads that start a wait or a watch have their own lane | 0 of 3 | 1 of 3: two takeovers of up to 17.0 s | 0 of 3 |

The lane's gain is within the noise. It is kept because the wait in the second row had been unanswered for 8 s.

**Rejected unbuilt.** Letting a stale gateway answer each retried wait with a relayed read: 200,000 waits would poll the primary.

**Not fixed.** The remaining late takeovers, at 2.5 times the cell's capacity, were not traced. Nothing slows the primary when all
backups lag.
