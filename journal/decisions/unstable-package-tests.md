# Rare failures in the tests of the client, server, network and storage

Four full CI runs in a row each failed in a different test. Repetition alone finds a failure rate of 1% too slowly, so each test
with goroutines, real time or unseeded randomness was read for what it assumes, and the assumptions were then broken on purpose.
All runs shared 8 cores at a load average of 70 to 120.

| Provocation | How | Failures |
|---|---|---|
| Stalls | SIGSTOP for 0.2 to 3 s, to the test, one replica or all | The first four below, and the last |
| Slow syncs | A build overlay blocks every log sync of every process for 3.4 s of each 4 s | The fifth |
| Stalls of one replica in the test's process | An overlay sleeps in the loop and in syncs | None in over 25 runs |
| Other goroutine orders | An overlay yields or sleeps in a system call before locks and selects, which also works on virtual time | None in about 50,000 test runs |
| Random tails | An overlay prints each value that a test compares with a limit | The sixth |

| Failure | Cause | Correction |
|---|---|---|
| `TestConcurrentLargeReadsDelayNeitherEachOtherNorASmallWrite` took 300 ms of virtual time, once | Probably the test's relay, which dropped what exceeded 16 MiB of the 25 MiB of responses | Its queue is unbounded |
| `TestReadersRunWhileTheDataIsReplaced` | A removal that the gateway resent has an unknown outcome | `celltest.CompleteChange` |
| `TestEveryUseOfASessionRequiresItsSecret` got 503 for 403 | So has a denied write that the gateway resent | The HTTP tests' client repeats exactly that response |
| `TestTreeUpdatesFollowTheCursor`, 3 of 3 runs with `-race` | The OpenAPI validator's regular expression for base64 took over 10 s, so the cursor's view expired | A decoder validates: 2 s instead of 14 s |
| Three tests of HTTP lock waits that time out | A withdrawal that takes 3 s has an unknown outcome, as documented | The client repeats that response if it took 3 s |
| `TestSlowGatewaysCauseFewHandshakes` had 8 handshakes in 2 of about 1,600 runs, with a limit of 7 | Random dial delays | The client changed in a064ea4 and 9804c5b. Then 1,900 runs had at most 7, once. The margin is still small |
| A browser test failed with "target detached" before it loaded a page, once | Unknown, within Chromium's start | `browsertest` starts Chromium again after that error only |

The first guess for the tree cursor was a request relayed to another replica. The logs of the next two failures showed no lag, but a
test of 17 and 31 s. The test keeps its single replica, because relaying would lose the view too.

Reading found more, which no run reproduced: a gateway that has become the primary which the test kills, `/readyz` during an election,
an event stream during a slow election, a transfer that an election undoes, sessions and a waiter that expire during a browser test,
Chromium's 20 s to start, one 60 s context for four failovers, and a progress threshold that depended on a reader's share of the CPU.

Not corrected: with the slow syncs, `TestRestoredCellReissuesNoSequencerAndRejectsEarlierState` waits in vain for a 12 s lease to
expire within 60 s. The cell then has no primary most of the time, and its lease clock stops by design. Any unretried HTTP request also
fails in an outage of 10 s.

## The race detector's share

With `-race -short`, `datadir`, `state` and `kv` took 249, 113 and 99 s and starved the tests beside them. `iterations.ScaleCount` runs a
fifth of their longest loops with `-short`, and the I/O error test fails every 23rd operation. The plain run keeps every iteration.
In the longest test a third of the time went to Pebble, which records a stack trace in each `Get`
under the race detector.
