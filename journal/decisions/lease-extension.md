# An extension as long as its outage

**Problem.** After any outage of over 2 s, every lease started again. A holder crashed, and a majority then stalled for 1.7 s or
for 2.2 s: the takeover took 13.8 s or 25.6 s.

The lease clock stops during an outage, so a healthy session still has two thirds of its lease afterwards. The extension only has to
cover the client's wait for its next attempt. Backoffs double, so that wait is about as long as the outage at most.

| Option | Takeover after the 2.2 s stall, calculated | Decision |
|---|---|---|
| Add the duration of the outage | 16.5 s | Chosen |
| Add twice the part beyond 2 s | 14.7 s | It has no step at 2 s. But a primary whose entries do not commit reports one outage in pieces of 2 s, and each would add nothing |
| Keep the lease clock stopped for that long | 16.5 s | It needs no new state format, but a failover would lose the rest of the extension |

**Extensions add up.** Only the first extension after a renewal used to apply. A short outage would now use it up, and leave nothing
for a long one a second later. The sum is therefore bounded by one lease instead, which keeps the bound of two leases. The Spin model
has a counterexample without each of these rules.

**Storage.** An extension is still one record. Addition is not idempotent, so a session's stored deadline omits its extensions, and
`Open` applies them again. The session record stays at two cache lines, because a lease in milliseconds fits 16 bits.

In the simulator, the session expires within 1 s of the calculated time after outages of 2.2, 6 and 30 s.

**A stall of 1.7 s was extended** in 1 of 200 seeds. An idle new primary waited 100 ms for its first stamp, and now stamps at once if the failover has taken over 1 s. That alone did not fix the seed.
Its primary had stepped down during the stall, and the backups still waited 180 ms for its silence. They now take its status as the end of its term, and 400 seeds pass.
