# Failovers with a backlog of connections delay a takeover

**Found by** the list of known bugs, and again by the drill `regions` on separate machines, with takeovers of up to 20 s.

**Symptom.** The primary restarts every 3 s, and connections wait for over 1 s at each successor. A crashed client's session then lasts up to four leases.

**Cause.** Each election starts 45 s in which a backlog slows the lease clock to a quarter, [for clients that still wait](../decisions/recovery-from-overload.md).
But most dials after a failover only replace a standby connection. If a voter beside the clients takes turns as the primary, the whole fleet dials it after each restart,
and the primary admits only 125 handshakes for each core and second. Three voters with one processor each and 1,200 workers reproduced that, with 1,687 reports of a backlog in 15 kills.

**Fix.** The Go and Java clients know whether another connection serves them, and say so in their TLS hello. The primary refuses such a redundant dial before its key exchange
once it has waited for 250 ms, and reports no backlog for it. The same drill then had 167 reports, and its takeovers took 10.5-13.7 s instead of 20.0-27.4 s.
Each figure is one run on three cores. The generator lagged in both, and 61% of the operations used the distant voter instead of 46%.

| Other option | Why not |
|---|---|
| The slow clock only after an outage of over 2 s | A healthy client that could not reach the cell during the backlog lost its session, which breaks P6 |
| Count a connection only once it carries a renewal, or only omit the redundant ones | Not built. One unserved client behind thousands of redundant dials would wait with the clock at full speed. The refusal keeps that queue short |
| Use the existing mark of an optional dial | Not built. A client whose connections answer but do not serve sets it too |
| Refuse on all members | Not built. The backlog of a backup does not slow the clock, and refusals would disturb the placement of a fleet that starts |

**What remains by design.** While clients that no member serves wait in the backlog, the cell cannot tell their sessions from a crashed one, and P5 allows the delay.
Clients of `65b3af6`, Go clients with an operator's certificate, and clients without TLS cannot mark a dial, so theirs count as before.

**Tests.** `TestRedundantDialsDuringFailoversDelayNoExpiry` and `TestOnlyThePrimaryRefusesAQueuedRedundantDialAndReportsNoBacklog` fail without the refusal.
`TestCrashedSessionExpiresDuringFailoversWithABacklog` and `TestSessionSurvivesABacklogDuringShortFailovers` cover the backlog of unserved clients.
