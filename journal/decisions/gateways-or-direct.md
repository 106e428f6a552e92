# Five trade-offs, both sides built

All runs used the reference rates and sessions with 200,000 files and 10 faults. Figures are the p99 of the worst class in
ms, from alternating runs on one group of machines. The machines are shared and slowed down during the third round.

| Trade-off | Fault | Chosen | Runs | Other | Runs |
|---|---|---|---|---|---|
| Where clients connect | silent | Gateways | 143, 95, 120 | The primary | 8,667, 8,323, 6,312 |
| Reads | kill | Master lease (20 ms then) | 45, 32, 52 | A quorum round | 37, 36, 56 |
| Hedging | silent | On | 143, 95, 120 | Off | 99, 92, 122 |
| Silence timeout | silent | Adaptive | 143, 95, 120 | Fixed | 110, 95, 121 |
| Raft log | none | Segments | 44 | Pebble | 48 |

**Gateways.** On the primary's own gateway the median write took 6.5 ms instead of 10-15, but the fault-free p99 was 152 ms
instead of 32-37, and the loaded primary caused an election. When it fell silent, 6,000 clients had to find the next one,
and all three runs put sessions in jeopardy. After the overload work one more run passed, at 1,027 ms. Commit `522fd72`
has the option and `e773ab3` removes it, because it is harmful for a fleet.

**Lease reads.** Without a lease the outage of a kill is 11-16 ms instead of 23-27, but the median read takes 4-7 ms longer,
and the p99 is the same. A 12 ms lease takes half of that gain. `--master-lease 0` remains.

**Hedging and the adaptive timeout gain nothing in this drill**, and the first round suggests that they can cost something.
Clients avoid the primary, so its silence leaves few requests to hedge. They stay on for what the drill lacks. Hedging is
for a silent *gateway*: p99 50 ms against 933 ms in virtual time (`client-hedging.md`). The adaptive timeout is for slow
machines. `DisableHedging` and `--max-silence-timeout 0` remain.

**Segments** lowered the median write from 19.2 to 15.6 ms (one run each). Commit `92be491` removes the Pebble log.

**TLS** and ACLs together cost 0.4-0.55 of about 5 cores and 40-100 MB in the same rounds. Its
p99 (45, 32, 52) was within the noise of plain TCP (29, 31, 89).
