# 100,000 connections

`go test ./test/failure/connections -v -full-size` runs five replicas, two gateway-only members and 50,000 Go clients in ten
processes, on loopback under TLS. Each member accepts 18,000 connections. Each client holds a lock, and writes under it
before and after a kill of the primary. All processes shared one machine with 32 cores.

In the first nine runs, every client had two connections and had completed its requests within 14 s. The kill had three outcomes:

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

**Change.** A client that is being served waits for about two of its own calls, at most 8 s on average, before it adds a
connection. Any slow handshake starts a storm, and only half the endpoints are tried without a delay. A silent last connection
stays open for 30 s. These were measured only together.

| Client | Passed | Failed | Refused connections in the passing runs |
|---|---|---|---|
| With that change | 3 | 0 | 0 |
| Also with the bounds on [pacing](../decisions/client-pacing.md) and the correction below | 14 | 1, before its kill | 0 |

After each of the 17 kills, every client had two connections and had completed its requests within 6-19 s. Four of those runs
waited 400-940 CPU seconds for a busy host. Without the change, four of nine kills had filled every member.

**The failed run is unexplained.** All clients had connected. The metrics that were due at 12 s arrived at 15 s, with one member
not ready, and an election followed that the test had not caused. The connections rose to 109,000, none was refused, and all
50,000 sessions remained. The first check failed, and the output filter dropped its message. Sessions in jeopardy fit. So does a
stall of the shared disk, because the process took another 24 s to exit. Six more runs that kept the logs and timed an fsync
twice a second all passed, with no fsync over 40 ms.

**Correction.** The first version kept the silent last connection even when every other replica was down. A read then took 34 s,
because the only live endpoint could not be dialed again. The client now keeps it only while another endpoint may accept TCP connections.

**Limit.** The delay follows the calls, so a client that only watches and has no session still dials its standby after about 1 s.
