# The limits that the guarantees still list

A documented wrong answer is still a fault, so each limit in `docs/reference/guarantees.md` needs a reason. Those of damaged and diverged state
are in [record-digest.md](record-digest.md) and [confirmed-answers.md](confirmed-answers.md), and that of a client's clock is in
[stopped-clocks.md](stopped-clocks.md). These are the others.

**A reverted disk beside an earlier continuity record.** The disk and the record are then exactly what they were before the move, so
the replica has no evidence of it. Only other replicas could tell, and in the harmful case those are absent. The one defence is to
treat every restart as unverified, which would make two process crashes and one absent voter an outage that needs an operator.
That argument was wrong: [consensus-7](../bugs/consensus-7-earlier-record-verifies-reverted-disk.md) is fixed.

**Late grants and jeopardy beyond a cell's capacity.** Neither is a wrong answer: a late waiter holds a lock that it does not use yet,
and a client in jeopardy stops early. No design renews sessions over a link that cannot carry the renewals. But both begin sooner than
they must, because clients infer congestion from latency and the cell cannot tell them how much to send. That part is removable, by
credit that the receiver grants, and has not been removed.
