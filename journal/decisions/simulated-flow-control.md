# The production pool and gateway on simulated links

**Problem.** The collapses of [client pacing](client-pacing.md) and [overload](overload.md) had been seen only on real machines, and
credit replaced the mechanisms that had fixed them.

**Method.** Each replica's outgoing link has a packet rate and a queue of 200 ms. Connections have TCP's delayed acknowledgement,
congestion window and retransmission. 300 clients stand for 6,000: each packet to them counts 20 times, while frames between replicas
count once, so all timeouts keep their defaults. That makes the traffic burstier than the real one, and gives the gateway fewer
connections to probe. The primary is paused twice for 10 s, 6 s apart. None of these figures is from a real network.

**The first run failed.** At 9,000 packets a second the send interval moved between 0 and 800 ms while the links dropped thousands of
packets a second. Few requests completed, so few connections were probed, and a period without eight late probes counted as good.

| Each row adds to the previous one | Runs with jeopardy at 9,000 |
|---|---|
| Judge the share of late probes, in samples of at least eight | 1 of 3 |
| Answer a batch when it is complete, and lower the interval by 12% instead of 38% | 2 of 3 |
| Hold a reply only for the interval that its client knows; push a longer one at the next request; never hold a `Ping`; triple the interval, up to 2 s | 0 of 3 |
| Add at most 500 ms, and wait for its effect | 0 of 5 |
| Steps of 400 ms up to 1.6 s, with a pool that sends fewer probes | 0 of 10 |

The changes of one row were measured only together. A reply that was held for a fixed interval had cost two packets, because the kernel
acknowledges the request after 40 ms. A client that had not learned the interval took the held replies for silence, and dialed.

**Cost.** The interval needs up to 3 s to return to 0, not 1 s. At 14,000 packets a second, the p99 of the worst second was 2.2-3.2 s with
steps of 400 ms, and 1.9-2.3 s with the first row. The interval overshoots, because a full queue makes several samples late.

**Not kept.** Starting at 200 ms: 1 of 3 runs had jeopardy, and a false signal would cost more. Sending only once a second to a silent
gateway: no gain in five runs.

## Scenarios

| Scenario | Deliberate defect | Result with it |
|---|---|---|
| Paused primaries | No send interval | Jeopardy |
| Ten times the rates | Each reply leaves at once | 82-87% completed |
| Mass release | The client ignores credit | `OVERLOADED` |
| The same | Renewals queue behind releases | No takeover within 14 s |
| Slow uplink | No window in the client | The session is lost |
| Large reads | Writes queue behind reads | A small write takes 1.8 s instead of 150 ms |
| Reads after an outage | A late reply starts pacing | 505 ms |

Omitting `read_cost_bytes` failed no scenario: the small writes took 170 ms. Reconnect storms and mass moves of open reads depend on
the CPU time of handshakes and requests, which this simulation lacks; the [pool's own model](client-pool.md) covers them.

## Real links disagreed

`rookline` with 50,000 files and six pauses ran on five machines, each behind `tc tbf` with 9,000 packets a second and a queue of
200 ms. Samples of one failing run showed the interval swinging between 100 and 1,400 ms, the queue nearly always full, and reads
waiting 1-5 s for consensus even on gateways whose own link was idle. A decrease of an eighth per 100 ms is far faster than clients
learn of it. The simulator showed this only once in 60 seeds, after the round interval had changed to 2 ms.

| Version | Runs with jeopardy | p99 (s) | Longest takeover (s) |
|---|---|---|---|
| As above | 3 of 12 | 3.3-33, and one unfinished | 16-54 |
| A floor after a refill that halves in 9 s, and rounds of a hundredth of the interval (measured together) | 0 of 6 | 1.9-4.3 | 14-22 |
| **A floor that reaches 0 in 8 s** | 0 of 6 | 2.1-6.9 | 13-22 |

The first floor decayed once per sample, so a gateway that its clients had left kept an interval of 0.8 s. One run of the last row
failed the checker's bound for P5 with three late takeovers. After a link has filled repeatedly, latency now needs up to 10 s to
return to normal. A batch still costs over two packets, because the kernel acknowledges a request that waits for 40 ms.

Ten more runs at `128de50` had one failure: 1,807 sessions entered jeopardy after an election that took 3.9 s on the full links. A replica's host
was taking an eighth of its CPU. The floor makes a collapse rarer, and does not exclude it. Elections still share the queue with clients.
