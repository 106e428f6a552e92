# Recovery with little spare CPU

**Problem.** A cell whose CPU sufficed in steady state lost most sessions after a pause or restart of 20 s. Clients closed their silent
connections and dialed every replica. The listener admitted handshakes by the core count, which a quota does not lower, and without TLS
all at once. Thousands of setups then ran before any renewal.

**Method.** The simulator got a processor for each replica, which runs work in order of arrival. 500 idle clients stand for 2,000, and each
replica has 1.25 times its steady use.

| Each row adds a change | Safe of 500 sessions, 24 s after a pause | After a restart with TLS |
|---|---|---|
| `1753e31` | 0 | 0 |
| A few connections are admitted in each round, and abandoned ones are skipped | 500 | 390 |
| Clients keep acknowledged connections, have one budget for dials, and send no superseded renewal | 500 | 382 and 383 |
| The lease clock runs at a quarter of its speed while connections wait at the primary | 500 | 500 in two seeds, and 473 after a rebase |
| A queued dial waits for 57 s instead of 15, and so keeps its position | 500 | 500 in seven of eight seeds; in the last after 26 s |

After a restart the handshakes alone need 17 s of the simulated quota, so no order of the work could have met a lease of 12 s.

**What failed.**

- Extending the leases again during the backlog cannot work: a session gets only one extension between two renewals.
- Cancelling the pending dials whenever a connection worked again. Slow gateways were dialed again each time: 15 handshakes instead of 5.

**Costs.** A backlog within 45 s of an election or outage delays a takeover up to four times. A client with one endpoint still closes a
silent connection, because that endpoint may be a load balancer.

**Real processes.** `lockcell drill run cpu-limit` ran on one 32-core virtual machine, twelve cells at a time, before the last row's change.
The eight combinations of idle clients or 300 workers, pause or restart, and TLS or none ran once each and lost no session. An idle replica's
limit was 0.14-0.21 cores there, which is lenient: `1753e31` passed a similar pause without TLS. With `cpu=40` (0.05-0.06 cores) the four idle
combinations lost no session either. One of those runs failed another check, whose details were not saved. An earlier attempt with 48 cells
at once saturated the machine and lost sessions with both builds. At `cda0970` the four idle combinations passed once each on a busy 8-core
machine, with limits of 0.05-0.08 cores.

## Admission was too slow on a busy machine

These figures are from a development build with the same listener, and were not measured again. Full-size `reconnect-storm` failed three of three
runs on 8 cores. It lost no session, but 38 to 469 were in jeopardy. Dials waited 2-4 s in the listeners' queues, because rounds took up to 30 ms
and each admitted 16 connections. A waiting client also dials its other endpoints, which lengthened the queues.

| One run each, on a busy 8-core machine | Waits of over 2 s for a connection | p99 (ms) |
|---|---|---|
| 16 connections in a round | 1,826 | 3,027 |
| **128** | 0 | 583 |
| 128, and a yield only after every eighth | 0 | 1,114 |

With 128, three more runs passed, and so did 40 of `cpu-limit` without TLS. TLS keeps 16, because 128 handshakes would stall a replica with 0.1 cores
for half a second. The storm was not run with TLS. `TestOneRoundAdmitsABurstOfConnectionsWithoutTLS` checks the count.

## Relayed reads

600 reads of 256 KiB through a lagging backup queued 150 MiB of replies at the primary, which then dropped the link. The primary now executes
a relayed read only while under 1 MiB waits for that peer. A window at the backup would have had to assume the largest reply for every small
read, and would not protect a primary from backups of `1753e31`. The transport still drops a link with 64 MiB unread, as to a long-paused peer.

**Reverted.** The dial timeout is 15 s again. With 57 s, a client whose replicas died during its handshakes did not redial in time.
