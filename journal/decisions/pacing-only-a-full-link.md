# Pacing only a full link

**Problem.** On [separate machines](../measurements/baseline-at-scale.md), the slowest 1% of the requests spent 1.2-3.1 s in the clients' pacing, although
most links dropped nothing. Three lossy generators of sixteen gave all others the same p99 of 2.4 s.

**Causes.**

- A quarter of late acknowledgements counted as a full link, so the bad links of a minority paced everybody.
- Once an interval existed, every single late sample raised it, eight times as fast as it fell. A host that stalled for an eighth of the time drove it to its maximum.
- Under that bound a client waited 32 times its lateness, which on a busy host is nearly always the whole bound. A client with 34 calls a second then
  collected 80 calls for one packet.
- The delay before a probe forgot a late reply within a few calls, so each stall caused new probes and hedges.

**Method.** The simulator ran 300 clients for 6,000. On *busy hosts* each replica pauses for up to 45 ms about every 70 ms. *Pauses* is the lasting overload
`paused primaries`, in which a takeover must take at most 14 s. Figures are the p99 in ms, from two to twelve seeds.

## Choice

| Change | Scenario | Before | After |
|---|---|---|---|
| Most acknowledgements must be late | Busy hosts, and a third of the clients on lossy links: the other clients | 562-647 | 84-126; 79-83 without any pacing |
| Every rise needs two late samples, and the first interval is 200 ms | Busy hosts, and two links that stall for 200-300 ms about once a second | 673-943 | 334-386 |
| A client sends once 16 calls wait | Ten times the rates behind a packet limit, after 3 s | 1,746-2,245 | 700-748 |
| The delay and the timeout of a probe follow the client's 98th percentile | Links at 15,000 packets a second that stall for 50-150 ms, without pacing | 287-1,026 | 234-492, with an estimate that could also exceed the latest latency |
| `TCP_QUICKACK=0` after each write to a client | All links stop for 150 ms | 562-577 | 536-540 |
| A changed interval no longer gets a status frame of its own | The same | 660-760 | 536-540 |

The takeovers of the pauses took 12.5-13.9 s in twelve seeds. Before, eleven took 12.3-12.7 s, and one 18.3 s.
On a later tree, 4 of 72 seeds took 14.0-14.3 s. In the one that we traced, the primary paused while a voter's interval had fallen to 100 ms. That voter's link filled and delayed its votes,
and the election of a bare majority took 1.3 s.

On separate machines, the reference load from 240 generators then had a p99 of 73 ms under 20 kills, with no pacing in the tail. That run also had
[shedding](client-shedding.md), 200,000 files and hosts with little steal, so it does not isolate these changes.

## Not kept

| Attempt | Result |
|---|---|
| The gateway measures its queue as the shortest acknowledgement delay, and publishes 32 times that. Clients obey without their own lateness | Whenever the queue emptied, all clients sent at once: 36,000 packets a second on a link of 12,000. Takeovers took up to 14.9 s, and the p99 was still 2.2 s after the overload |
| The same measurement only makes the interval fall quickly when the queue is empty | In a lasting overload the queue is often empty for a moment. Takeovers took 15-21 s |
| The interval grows geometrically from 25 ms, and halves every 2 s | Good after stalls, but the links of the pauses dropped three times as many packets, and one takeover in four took over 14 s |
| A rise of 3 s a second | The p99 after one stall was 1,270-1,600 |
| No pacing for the first 300 ms of an overload | Takeovers took 16 s |
| The interval jumps to 900 ms after 400 ms of a full link | No takeover of 72 took 14 s, but the p99 after a stall of 150 ms rose to 910-1,140 |
| It jumps to 1.2 s at a late sample while there is no primary | One takeover of 48 still took 14.0 s |
| No probes at all | The best result after stalls, 240 ms, but only a probe reveals a silent gateway in time |

**Wrong guess.** We expected a better controller to lower the p99 of a link that stays full for a second. None did: it remained 1.7-2.2 s. After a
stall of 150 ms, no pacing at all was better than any, with 370-410 ms against 520-580. Pacing is only worth its delay in a lasting overload.

## Links that carry less than half of the load

With a sudden limit of 5,000 packets a second and a paused primary, sessions still enter jeopardy in four of four seeds. With 6,500 they stay safe. Retransmissions and
their acknowledgements keep those links full even at the longest interval. None of these changed that, alone or together:

- A client reopens no watch at a gateway that is not serving.
- A client whose calls are overdue doubles its wait between two packets, up to 2.4 s.
- Open reads move later by twice the interval.
- A doubled interval gets a status frame of its own.
