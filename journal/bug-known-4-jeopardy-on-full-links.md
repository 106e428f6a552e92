# known-4: full links put healthy sessions in jeopardy (open)

**Who found it.** The runs [on real links](simulated-flow-control.md).

**How it showed.** In the simulator, the links of the reference fleet suddenly get a packet limit, and the primary is paused twice. Sessions
entered jeopardy in two of two seeds at 3,000 and at 5,000 packets a second, and in none at 7,000.

**Cause.** Renewals and consensus share the link's queue with all other packets, and TCP backs off after each drop. The send interval must
pass the same queue.

**Attempt.** Setting the longest send interval at the first late sample still left jeopardy in one of two seeds at 5,000. It would
also pace clients for 19 s after any short burst, so it was not kept. Nothing was tried for the HTTP/1.1 fleet.

**A slow election adds to it.** Seed 11 of `TestFlowControl/paused` fails in its set-up. The starting clients survey all five replicas, which
fills the links. The primary's round trip reaches 0.81 s, and it steps down at 4.8 s. The links are idle by 5.8 s, but the next campaign starts at 8.0 s:
the election timeout includes three times the last measured round trip, and nothing measures it without a primary. Measuring it from the echoes
of peer statuses was not tried.

**Test.** `TestSessionsStaySafeOnLinksThatSuddenlyFill` in `internal/testing/sim` is the expected failure.
