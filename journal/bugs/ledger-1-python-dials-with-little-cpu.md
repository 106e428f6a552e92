# ledger-1: Python clients with TLS and little CPU lose sessions after an outage

**Who found it.** `ledger`.

**How it showed.** 18 clients in one process lost sessions in five outages, at a load average of about 100 on 8 cores. It repeats if that
process is stopped for 94% of the time, the cell is paused for 13 s, and one replica stays paused: 8 and 13 of 30 sessions expired in two runs.
Without the CPU limit, none did.

**Cause.** A timeout closes the connections, and each session dials again every second. With so many runnable threads, every system call waits
for the GIL, so a renewal on a new connection took 10.5 s on average, against 1.9 s on an open one. The TLS context was already reused and no mutex is
held during a dial, but each dial read the three TLS files.

**Fix.** Partial. A dial compares the metadata of the files, and reads them only if that differs or is under 2 s old. Such a renewal then
took 6.0, 7.4 and 9.2 s, and 0, 10 and 13 sessions expired, on a machine with varying other load; the first run used a prototype. So a process
that is this short of CPU still loses sessions. Starting no copy of a renewal at an endpoint that has an overdue one gained nothing measurable
(5.7 s, 1 session), and would let a blocked name lookup stop the renewals.

**Where the CPU goes.** The 18 clients were then run under a cgroup limit, with three replicas and the same fault. Without a fault they use 3 to 4.5% of a
core. A renewal costs 1.5 ms on an open connection, and about 6 ms on a new one. In the 12 s after the outage, renewals took under half of the CPU time, and a
third of the dials went to the paused replica. The other calls took part of the rest, and probably 150 threads that wait for the GIL.

| Attempt | Expired of 30, with 6% of a core | Slowest recovery with 10%, where none expired |
|---|---|---|
| None | 16, 13 | 13.7 s |
| The next copy waits for up to 20 times as long as the previous one's thread took to start | 9, 4 | 8.2 s |
| One copy for each endpoint, whose connection stays open for 20 s | 13, 11 | 7.3 s |
| Both | 3, 5, and 12 and 11 still in jeopardy | Not run |

None was kept. Each only lowers the CPU limit at which sessions are lost, which is under three times the steady use. With the first, one stall of the
process delays the escape from a paused replica. With the second, so does a load balancer or a machine that has silently restarted.

**Test.** `test_only_new_or_changed_files_are_read` in `clients/python/tests/test_credentials.py`.
`test_session_needs_no_new_connection_after_a_pause_of_the_cell` in `test_failover.py` is the expected failure. It shows the cause, since the loss depends on speed.

**Later.** A connection now stays open for its late response, and that test passes. As many sessions expire as before; see [dial-scheduler](../decisions/dial-scheduler.md#python).

**With the faster client.** Each request now costs under half of the CPU time. In one run each with 6% of the time, 60 of 150 sessions expired instead of 106. With 180 sessions of 90 clients,
the threaded API lost 67 and asyncio 27, so the GIL is not the only cause. With asyncio, the renewals abandoned 650 handshakes during the pause. After it they completed 530, where 30 clients needed one.
One iteration of the event loop then took 8 s, which also delayed the renewals on open connections. Keeping a handshake that has timed out, and starting no other while it is unanswered, did not help
(108 expired): the dials of the first seconds all start before one has timed out. Letting no renewal of the process dial an address that has an overdue dial cut the abandoned handshakes to 140, but 27 sessions still expired, and 39 of 150 with threads.
Neither was kept. `test_scarce_cpu.py` has the expected failures.

**The outage no longer multiplies the dials.** Counting the calls in each phase showed that the 13 s of the pause had 1,870 dials, and with threads cost over four times the steady CPU time. The earlier
attempts had each removed one of these causes, and left the others:

- A renewal's dial that times out at a member's own address stays open until the member sends anything, and counts as a renewal that the member holds. It is then closed, so a handshake that is no longer needed is never completed.
- A renewal waits for the result of another session's dial, and no copy starts while every endpoint holds a renewal.
- The threads that polled the open connections of an endpoint hid them from each other, and dialed although the member held a renewal.
- A hedge is postponed by five times the delay with which its copy started, and by at most two hedge delays. This alone lowered the completed dials of the limited asyncio process, after its start, from 230-330 to 70-160.

| 180 sessions of 90 clients | Before | After |
|---|---|---|
| Dials during the pause, without a limit | 1,870 | 240 |
| CPU during the pause, with threads (steady: 9%) | 40% | 16% |
| The same with asyncio (steady: 7%) | 13% | 8% |
| Expired, asyncio with 6% of the time on a core of its own | 7, 9, 0 | 0, 0, 0 |
| The same with 4% | 37 | 21 |
| Expired, threads with 10% of the time | 0, 0 | 0, 0 |
| The same with 6% | 1, 75 | 18, 49 |

The rows with a limit preceded the third change. `test_no_session_expires_after_an_outage` now passes with asyncio, in five runs. **With threads it still fails**, with 21 and 90 expired sessions: that process
uses 5 to 6% of a core without any fault, so almost nothing is left for the recovery. A thread for each session, and one for each renewal, would have to go. The dials to an address that
no member advertises, such as a load balancer's, are as before.
