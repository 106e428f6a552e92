# known-4: full links put healthy sessions in jeopardy (open)

**Who found it.** The runs [on real links](../decisions/simulated-flow-control.md).

**How it showed.** In the simulator, the links of the reference fleet suddenly get a packet limit, and the primary is paused twice. Sessions
entered jeopardy in two of two seeds at 3,000 and at 5,000 packets a second, and in none at 7,000.

**Cause.** Renewals and consensus share the link's queue with all other packets, and TCP backs off after each drop. The send interval must
pass the same queue.

**Attempt.** Setting the longest send interval at the first late sample still left jeopardy in one of two seeds at 5,000. It would
also pace clients for 19 s after any short burst, so it was not kept.

**The HTTP/1.1 half did not reproduce on a small cell.** Three voters each had 15% of a core, and one principal wrote 8 KiB files in a closed loop for 25 s,
beside its 20 Python sessions. Renewals bypass the queue of HTTP/1.1 requests, so they wait only behind the bounded number that a replica has
admitted. No session entered jeopardy. This had no TLS and no failover, and the reference fleet was not run again.

| Writing connections | Mean wait of a write, from the throughput | Answered renewals: median, maximum |
|---|---|---|
| 0 | | 0.01 s, 0.03 s |
| 1,500 | 2 s | 0.58 s, 1.5 s |
| 6,000 | 10 s | 0.61 s, 1.9 s |

**A slow election added to it.** Seed 11 of `TestFlowControl/paused` failed in its set-up. The starting clients survey all five replicas, which
fills the links. The primary's round trip reaches 0.81 s, and it steps down at 4.8 s. The links are idle by 5.8 s, but the next campaign starts at 8.0 s:
the election timeout included three times the last measured round trip, and nothing measured it without a primary.
[That is fixed](known-1-takeover-behind-a-packet-limit.md).

**Test.** `TestSessionsStaySafeOnLinksThatSuddenlyFill` in `internal/testing/sim` is the expected failure.
