# Clients that pace themselves under the gateway's bound

**Problem.** Behind 9,000 packets a second, one of ten [real runs](simulated-flow-control.md#real-links-disagreed) had jeopardy. The simulator
lacked one rule of Linux: after a missed delayed acknowledgement, the kernel acknowledges at once until the application answers promptly
again. With that rule and a limit of 6,000, two of five seeds had jeopardy. Counting packets by kind showed three causes:

- A queue fills in 100-200 ms, and a client learns a new interval only with its next batch, through that queue.
- A reply that misses the kernel's 40 ms costs two packets, and so lengthens the queue. Rounds of a hundredth of the interval added to that delay.
- One status to 6,000 connections in 700 ms is a full link by itself. "Not serving" went out faster, during the election.

**Choice.** The interval is only a bound, which says that lateness is due to the link, and falls slowly. Each client waits for 32 times the
lateness of its own last reply, so the feedback takes one round trip. Pushes and the outage notice are stretched by the interval. Events and
grants are no longer held for a batch that does not exist.

All figures are simulated: 300 clients for 6,000, and the primary paused for 10 s every 6 s. The margin is the least time that any session
had left, of at most 7.8 s. The old code had four pauses and half the time to connect, and its recovery followed a fall of the load to a
quarter. The new code had six pauses, and its recovery followed the end of the limit.

| Packets a second | Code | Seeds with jeopardy | Margin: least, median (s) | Takeover (s) | p99 (s) | Recovery (s) |
|---|---|---|---|---|---|---|
| 9,000 | Old | 0 of 6 | 3.1, 3.8 | 11.4-15.4 | 2.1-5.6 | 5-11 |
| 9,000 | New | 0 of 20 | 3.7, 7.0 | 10.3-11.9 | 2.3-2.6 | 1.3-2.5 |
| 6,000 | Old | 2 of 5 | 0, 2.5 | 16.4 to unfinished | 5.7-29 | Over 15 |
| 6,000 | New | 0 of 10 | 3.4, 5.6 | 11.0-13.6 | 2.6-3.7 | 2.0-2.8 |

Eight kills, 3 s apart, at 9,000 left a margin of 7.3 s in six seeds. **Limits:** at 4,500 sessions enter jeopardy when the load starts. Recovery
misses its target of 1 s, because a client that is waiting learns nothing until it sends.

| Tried, with one to four seeds | Result |
|---|---|
| An interval that falls to 0 in 3 s, and late replies held for the client's next packet | The link collapsed every 6 s: 122,000 drops against 88,000 |
| The former timeouts of two intervals for a probe | Calls stayed on a paused primary for its 10 s; a margin of 0.8 s |
| Renewals hedged after 1 s whatever the interval | Jeopardy in 1 of 4 seeds at 6,000, and takeovers of 26-30 s against 16-17 |
| A bound of 1.6 s, or 3.2 s | The first leaves two batches between renewals, and a median margin of 2.5-3.0 s at 6,000. The second leaves one, as 2.4 s does |
| The whole bound at the first late sample | Half the drops at 9,000. Not kept: one burst would add seconds to each failover for 20 s |
| Lateness from the estimated instead of the actual send time | Waits prolonged themselves: a median margin of 4.5 s against 6.6 at 6,000 |

The changes to pushes, notices and rounds were measured only together.

## A sudden overload

After a tenfold step in the load, acknowledgements alone filled the links, and the interval took 2 s to arrive. The takeover then missed 14 s in some seeds.

| Rule | Takeover (s), four seeds | Seeds with an election |
|---|---|---|
| Quadruple the interval instead of doubling it | 13.3-13.7 | 2 |
| Hold frames once a probe has timed out | 13.2-13.8 | 2 |
| After an overdue call, wait for as long as the next packet came after it, until any frame arrives | 12.9-13.6 | 1 |
| **The same, 32 times as long, up to 500 ms** | 12.7-12.9 | 0 |

This rule needs no grant. Its cost is that a call behind two unanswered packets waits for the first reply, also during an ordinary failover.

## Behind a real packet limit

`PACKET_RATE=9000 bench/namespaces.sh BINARY rookline --set files=50000 --set fault=pause --set faults=6` ran ten times on one 32-core
machine with an uncontended host. The two commits alternated, and have the same flow control.

| Commit | p99 (s), in the order of the runs | Longest takeover (s) | Runs with an extra election |
|---|---|---|---|
| `043523b` | 2.5, 3.1, 2.6, 2.5, 2.5 | 13.4, 19.4, 13.8, 13.3, 12.5 | The fourth |
| `afabd6a` | 3.0, 2.7, 4.2, 2.6, 2.6 | 20.0, 13.4, 21.0, 13.7, 14.0 | None |

All ten passed, with no violation, failed operation or healthy session in jeopardy. The median request took 0.8-1.0 s. Six earlier runs at
`e5159df`, with two and four socket loops, had no jeopardy either. Their p99 was 2.5-3.0 s, their longest takeover 12.6-14.4 s and once 20.0 s,
and two had an extra election.

The old code had jeopardy in one of ten runs, a p99 of 2.4-20 s and takeovers of up to 36 s. That was on five virtual machines, so the
comparison does not isolate the code, and ten runs cannot exclude a failure rate of one in ten. The simulator predicted the usual p99, but not the
takeovers of 19-21 s in four of the sixteen runs. Their cause was not investigated.
