# 100,000 connections

`go test ./test/failure/connections -v -full-size` runs five replicas, two gateway-only members and 50,000 Go clients in ten
processes, on loopback under TLS. Each member accepts 18,000 connections. Each client holds a lock, and writes under it
before and after a kill of the primary. All processes shared one machine with 32 cores.

In all nine runs, every client had two connections and had completed its requests within 14 s. The kill had three outcomes:

| Client | Passed | Every member at its limit, no session lost | Sessions lost |
|---|---|---|---|
| v0.1.0 | 2 | 0 | 1 |
| With pacing | 3 | 2, stopped after 56 s before their check ended | 1 (3,398 sessions) |

Three more runs of the v0.1.0 client, with three kills each, hit a time limit of 110 s and left no output.

The run that lost 3,398 sessions, with the kill at 11 s:

| Time (s) | Connections | Refused so far | Cores of the members | Idle cores | Sessions |
|---|---|---|---|---|---|
| 9 | 100,000 | 0 | 12 | 6 | 50,000 |
| 13 | 93,000 | 0 | 10 | 5 | 50,000 |
| 16 | 108,000 | 8,000 | 6 | 0 | 50,000 |
| 22 | 108,000 | 65,000 | 3 | 0 | 49,999 |
| 28 | 108,000 | 124,000 | 6 | 1 | 48,645 |
| 34 | 108,000 | 133,000 | 7 | 20 | 46,602 |

There was one election, so the lease clock kept running.

**Probable cause.** 14,000 clients replace a connection within a second, which with their requests saturates the CPU. Slow
connections then count as silent, and their clients dial more. The extra connections fill every member. A refused client
dials the next endpoint at once, and recognizes a storm only after more failures than it has endpoints. A client that sends
one renewal in 4 s gives its pacer almost no signal. Clients on their own machines would not take the members' cores; that
was not run.

**Not fixed.** Candidates: recognize a storm at the first refused or slow dial while two connections are open, wait longer
before a third connection, and close extra connections sooner after a refusal.
