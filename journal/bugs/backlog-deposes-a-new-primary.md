# The backlog of a new primary caused a second election

**Symptom.** `TestFlowControl/paused_primaries` missed its takeover of 14 s in about one seed of twenty.

**Cause.** In that scenario every voter has clients, so the new primary has some too. Its first commit answered all their requests of the
outage at once: about 1,400 packets, or 155 ms of its link. The silence timeout is only 60 ms after a silent primary was replaced, so the backups lost the new
one 100-200 ms after its election. They then pushed `serving: false` to all their connections, and the clients hedged and dialed. The second
election crossed those full links, took 0.5-2 s, and ended with a larger backlog. Every seed above 13.7 s had such an election.

**Fix.** A new primary with at least 128 connections announces in its heartbeats how late they may be: twice the outage that preceded it, and at most half
of what remains of its first 2 s. The backups add that delay to their timeout, and the primary to its own. A gap that the delay explains raises no later timeout.
A transfer has no outage, and the two voters that alternate as the primary under kills have no clients, so neither announces a delay.

**Price.** If such a primary really falls silent within 2 s of its election, the backups notice that up to 1 s later. A crash is still reported at once.

Each row has the same 64 seeds. The takeover is calculated from the lease clock after the second failover, which was within 0.06 s of the whole scenario in the two seeds that we compared.

| Change | Additional elections | Takeover in s: median; 90%; worst | Over 14 s |
|---|---|---|---|
| None | 9 | 13.03; 13.60; 14.48 | 3 |
| `serving: false` after 600 ms instead of 250 | 5 | 12.95; 13.42; 14.76 | 1 |
| That status is pushed four times as slowly | 8 | 13.03; 13.52; 14.31 | 2 |
| The announced delay, but the primary reports that it has no majority as early as before | 1 | 12.95; 13.41; 13.74 | 0 |
| **The announced delay** | 1 | 12.95; 13.42; 13.70 | 0 |
| The same, and `serving: false` after 600 ms | 1 | 12.95; 13.41; 13.70 | 0 |

On a later tree, seeds 1-104 of the whole scenario passed. The two slowest of the last 96 took 13.90 and 13.52 s, so the margin is still small. Seeds 1-24 of all 35 scenarios passed too.

**Not kept.** A higher `common_gap_ns` in the first second also prevented most of those elections. But the backups then learned the long gaps, and noticed the second pause up to 0.5 s later:
the worst of 54 seeds took 13.96 s. Adding the delay to `idle_delay_ns` needed no new field, but the detector counts that field as elapsed time, and would have forgotten all earlier stalls.

**Test.** `TestBacklogOfANewPrimaryCausesNoElection`.

## Two other scenarios that failed in rare seeds

**`steady fleet`** counted 30 packets with only the progress of a watch in seed 9, against a limit of 21. Referrals had moved 16 clients. A client's first request at its new gateway used up
its turn to share a notification, although its watch arrived a second later. A connection without open reads now keeps that turn. The worst of 84 seeds then had 19, which are mostly the first replies to moved watches.
Sharing the progress with the reply to a renewal, and not with its request, would save about two more, and was not kept.

**`stalled links`** still fails in seed 78, and in no other of 130. One voter had a third of the clients, so its link stayed full for 2 s. The send interval rises for as long as acknowledgements are late,
which includes the 0.7 s in which the queue drains. It reached 1.4 s, and the clients whose last reply had been late waited for that long on an empty link.
Only a reply tells a client that the queue has gone. The controllers that [measure the queue](../decisions/pacing-only-a-full-link.md#not-kept) were worse in a lasting overload.
