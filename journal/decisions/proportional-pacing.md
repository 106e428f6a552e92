# Pacing that grows with the overload, and fewer packets around it

**Problem.** From 240 machines, two kills in twenty were followed by delays of 2.3 s. The send interval doubled in each 100 ms, so it
reached its maximum of 2.4 s within 300 ms, before any client had learned of it.

**Method.** The simulator ran 600 clients for 6,000 behind a packet limit, with four kills 3 s apart (*kills*), or with all links
stopped for 150 ms (*stall*). *Pauses* is the scenario `paused primaries`, a lasting overload, in which a takeover must take at most 14 s.
Each figure is from one to ten seeds. A collapse is chaotic, so differences below a fifth mean little.

## How a link collapses

Three links carry about 9,000 packets a second each. A queue of 10 ms makes replies late enough for probes, one of 25 ms makes the probes
late and causes hedges, and from 35 ms the kernel acknowledges each request. One operation then costs four or five packets. The queue
is full after 400 ms, and its drops stall consensus for about a second. A client sends once in 300 ms and learns only from a reply, so
no controller can act within the first half second.

## The controller

| Rule for the interval | Stall: p99 (ms) | Pauses: takeover (s) |
|---|---|---|
| Before: 400 ms at the third late sample, then doubled | 2,240 | 12.1-12.7 |
| None | The links stay full, and sessions enter jeopardy after kills | |
| Plus 100 ms for each late sample, minus a tenth for each other | 510-670 | Over 14 in 4 of 4 seeds |
| The same, minus 3% | | Over 14 in 3 of 4 |
| Plus 160 ms, minus 25 ms | | 13.2-13.9, and over 14 in 1 of 4 |
| Plus 50 ms times the late share, minus 12.5 ms | 655-740 | 12.3-13.3, and over 14 in 1 of 18 |
| **Plus 100 ms times the late share, minus 12.5 ms** | 720-740 | 12.3-12.6 in 10 seeds |
| No longer than the client's replies have been late | 1,980 | |

The interval still falls slowly, because a link that refills costs far more than a bound that is too high. It now lasts in proportion
to the overload: 5 s after half a second, instead of 19 s. A lower gain than 32 in the client raised the p99 of the pauses from 1.9 to 2.9 s.

## Other changes

| Change | Effect by itself |
|---|---|
| The progress of a watch shares the packet of a reply, and follows the bytes of events instead of their number | 168 packets of their own in 6 s from 150 clients became at most 7. The outgoing packets fall by about 5% |
| A changed status shares the next reply, and calls leave a new primary at once. The random delay before that is gone | Kills at 12,000: the first second has a p99 of 35-38 ms instead of 460-500. The collapse came a second later |
| A reply that is at most twice as late as the previous one causes no probe. After an overdue call, one more packet leaves until a frame arrives | An earlier version, with no probe at all after a late reply, cut the hedges of a collapse from 19,000 to 6,000 and its drops to a quarter. It would have delayed the detection of a silent gateway |
| Open reads move only after their reason has lasted for the whole delay | 1,000 new watches stay through 20 late probes. The first one moved them before |

## Not kept

| Attempt | Result |
|---|---|
| The primary serves all or 60% of its clients | Kills at 11,000 never recovered, against after 6 s. The primary's own packets leave it little room, and each kill then costs handshakes and moves |
| The gateway holds late replies while its queue exceeds 8 ms, which it cannot measure | Kills at 12,000: 1,140-1,320 ms against 1,520-1,580 |
| No hedges at all | 1,170-1,380 ms in the same runs |
| The first probe after 40 or 60 ms | Six of eight runs still collapsed |
| A hedge replaces the probe of its own connection | A tenth fewer probes, but two silent gateways took 700 ms to leave instead of under 600 |
| A standby that was lost with the primary is replaced after 8 s instead of 2 | The collapse moved from the second kill to the fourth |
| Pacing counted from the last reply instead of the last request | 2,200 ms against 1,740 |

## On real processes

`rookline` ran with eight kills and 50,000 files, on twelve cores of a machine with a load average of 24-90. The generator's lag was
29-580 ms at p99, so these runs show little more than that the code works. All passed, with no session in jeopardy.

| Packets a second | p99 before (ms) | After |
|---|---|---|
| 12,500 | 2,241; 2,439; 2,294; 2,396 | 2,193; 2,128; and 1,859 with a rise of 50 ms |
| 13,000 | 2,300 | 1,904, with a rise of 50 ms |
| 14,000 | 2,255; 2,384 | 1,779; 1,379 |
| No limit | 100 | 89 |

The three serving voters sent about 12,300 packets a second on average, so a limit of 12,500 is a lasting overload there. Their clients explain
about 8,500 of those packets. The others were not counted by kind.

**Limit.** A link that collapses still costs over a second. Only headroom gives a p99 of 100 ms.

## Two links instead of three

Seeds of `killed primaries` collapsed at 17,000 packets a second, with or without these changes. A kill had interrupted the broadcast of an
entry, so the voter without clients was one entry behind, and a third voter was elected. Its clients stayed on their standbys, and two links then
carried all clients for good. Several real runs show the same: their voters sent, for example, 7.7, 7.6, 1.4, 4.7 and 4.5 MB/s.

A primary with at least 128 connections now names a voter that had under a quarter as many at the election, and its clients move there.
The scenario `election of a busy voter` forces that election. `killed primaries` failed in two of seven seeds before, and in none of eight after.

On real processes, 15% packet loss on the idle voter's links forced that election in two of three runs. In one, the idle voter then sent 4,173 packets
a second, against 4,519 and 4,708 on the other two. In the other it sent 2,316, like the 1,947 and 2,249 of two runs without the change. The primary decides
once, at its election, so it probably lacked that voter's status. Deciding from the first heartbeat replies would cover that, but must exclude a draining voter.
Forty kills without a packet limit or loss never elected a third voter.

Not built: a transfer of the role to the idle voter, which would move no client but add an election, and a random choice by each client, which
would add 1,500 handshakes to the first kill and move only a third of the clients.

## Handshakes in a long queue

In `restart with little CPU and TLS`, one seed in sixteen left two of 500 sessions unsafe after 24 s. Their dials had timed out after 15 s, near the
head of a listener's queue. A dial that the other kernel still acknowledges now waits for 24 s. With that timeout, all sessions were safe after 22 s in 12 of 12 seeds.

| Not kept | Result |
|---|---|
| 24 s for every dial | `TestSessionSurvivesAPowerLossDuringItsHandshakes` fails |
| No further dial while three of five voters have accepted one | The queues were a sixth shorter, but four of seven seeds failed. It was tried only with the timeout of 15 s |

## Open

- **One dial scheduler with at most three sockets** is in [dial-scheduler](dial-scheduler.md).
- **Renewals and standby probes** still have packets of their own: 0.07 and 0.03 in each direction for an operation. A renewal shares packets only if the client delays it and
  the gateway delays its reply, which takes up to a second from the lease's margin. Rarer probes also need rarer TCP keepalives at both ends.
- **`TCP_QUICKACK=0` after a late reply** would spare the next request's acknowledgement. In the simulator, without pacing, probes or hedges, it cut the p99 after a stall from
  640-870 to 240-280 ms. With pacing, the takeovers of the pauses were no faster. It was not tried on real sockets.
