# Failovers with a backlog of connections delay a takeover (open)

**Found by** the list of known bugs.

**Symptom.** The primary restarts every 3 s, and connections wait for over 1 s at each successor. A crashed client's session then lasts about four leases.
Failovers alone do not cause this, nor does a backlog more than 45 s after an election.

**Cause.** Each election starts 45 s in which a backlog slows the lease clock to a quarter, [for clients that still wait](../decisions/recovery-from-overload.md).

**What was tried.** With the slow clock only after an outage of over 2 s, the crashed session expired in time. But a healthy client that could not reach
the cell during the backlog lost its session, which breaks P6. Letting a successor inherit the end of the 45 s was not built: it would not shorten
the first takeovers, and later ones would lose healthy sessions in the same way.

**Why it stays.** Until a connection is accepted, the cell cannot know whose it is. A crashed client and a waiting one thus look the same, and a rule
that ends the first session earlier ends the second too. A late takeover is the smaller harm. A clock for each gateway could exempt the sessions
whose gateway has not failed, but the state does not record a session's gateway.

**Tests.** `TestCrashedSessionExpiresDuringFailoversWithABacklog` expects the late expiry, and requires it within four leases and 6 s.
`TestSessionSurvivesABacklogDuringShortFailovers` fails with the attempt above. `TestBacklogWithoutARecentFailoverDelaysNoExpiry` checks the end of the 45 s.
All three report the backlog directly to the replicas.
