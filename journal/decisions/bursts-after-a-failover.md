# Bursts after a failover

**Problem.** With workers on 240 machines, the p99 under kills of the primary was 2,181 ms, although the links could carry the steady load.

**Method.** The simulator's scenario `killed primaries` has 600 clients for 6,000, six kills 3 s apart, and a packet limit for each replica
(`-sim.packet-rate`). Three backups send about 9,000 packets a second each. At a limit of 13,000 its p99 was 2.0 s. In 18 s it counted:

| Cause | Limit of 30,000 | 13,000, before | 13,000, after |
|---|---|---|---|
| Status and credit pushes | 2,000-6,000 | 207,000-209,000 | 34,000-59,000 |
| Bare acknowledgements | 7,000-14,000 | 42,000-45,000 | 49,000-93,000 |
| Probes, of which about 11,000 are keepalives of standbys | 12,000-14,000 | 23,000-25,000 | 26,000-36,000 |
| Hedges | 0 | 10,000 | 12,000-23,000 |
| Handshakes | 6,000-10,000 | 5,500 | 5,700-7,300 |

The collapse begins at the first kill, on the link of the new primary. That carries its old clients, the log, and a status for each
connection. Its queue makes every reply in the cell late, and late replies cause acknowledgements, probes and hedges on all links.

**Changes**, measured only together:

- A change of role alone is pushed over 2.8 s instead of 0.7 s, which also spreads the moves that follow.
- The published send interval has six values, so its decay no longer pushes a credit with most requests.
- Pacing starts at the third late sample, and falls quickly once no probe is late.

| p99 in two seeds, by limit | 13,000 | 15,000 | 17,000 | 20,000 |
|---|---|---|---|---|
| Before | 2.0 s, 2.0 s | 1.9 s, 2.0 s | 1.4 s, 35 ms | 34 ms, 34 ms |
| After | 2.1 s, 2.2 s | 2.3 s, 37 ms | 35 ms, 35 ms | 35 ms, 34 ms |

**This is a small gain:** a link still needs nearly twice its steady rate.

**Not kept.** Replacing a standby on the lost primary after 4-8 s instead of 2 s did not prevent the collapse at 13,000 (the figures "after" at
that limit include it), and left handshakes in later failovers. Starting the pacing at the fourth late sample and at 50 ms missed the takeover
bound of `paused primaries` in one of four seeds.

The figures "after" also include a jitter of the keepalives. It was removed, because slow gateways then lost more connections.

**Not tried.** Returning clients to a restarted primary, which would use four or five links instead of three.

**Reverted.** The quick fall of the pacing [let the links fill again](../bugs/known-1-takeover-behind-a-packet-limit.md).
