# Audit log

Nothing recorded who had changed a rule, a quota or the membership, and denials were only a counter without a principal.

| Where | Decision |
|---|---|
| In the replicated state | Rejected: durable and exactly once, but a denied read would become a write that any client can cause, and `init`, `confirm-disks`, transfers and backups are not entries of the state machine |
| In the applier of every replica | Rejected: it repeats records at each replay, and knows no client address |
| In the gateway, to the replica's log | Chosen: it sees every request with its principal, host and outcome, and operators already collect that log. A crash can lose the latest records |

Denials could displace changes in two places. With one rate limit they would take its tokens, so each class has its own. Unknown outcomes are a
third class, since during an outage a client without permission can cause them. The log queue drops its oldest lines while standard error is
blocked, so changes also have their own queue. One limit for all denials would let a misconfigured fleet hide every other principal. A
limiter for each principal needs eviction; 32 limiters selected by a seeded hash need none.

The principal and host are stored once for each client, which the completion callback already references, so an ordinary request adds a type
switch and two comparisons. That callback is wrapped only for a change. A variable that is reassigned and captured by a closure moves to the
heap for every request, which is why `startAdministration` is a function of its own.
The gateway's `BenchmarkRequests` makes 8, 8 and 6 allocations per request both before and after.

## Budgets for each principal

The first design assumed that only operators cause successful changes, and gave all of those one budget. Shard groups broke that: `write` on a
path permits an uncordon. A client that sent 5,000 a second left 1 of an operator's 13 records. The same fault was in four more places: the one
budget for unknown outcomes, the 32 hashed budgets for denials, the log queue, which dropped its oldest lines whoever had caused them, and
journald, whose default limit is for the whole service.

Budgets are now exact for each principal, and for changes also for each operation. Eviction turned out to be simple: a limiter that is full
equals a new one. There is no limit for all principals together, because any such limit lets some displace others; the CA bounds their number.
A full log queue drops from the principal with the most queued bytes.

## The limit of journald

The unit set `LogRateLimitIntervalSec=0`, because 0 disables the limit in `journald.conf`. For a unit, systemd exports the interval to journald only if
it is not 0 (`unit_export_log_rate_limit_interval`), so the default stayed in force. A very large `LogRateLimitBurst` is unsafe, because
`burst_modulate` multiplies it in 32 bits. `journal_ratelimit_test` starts a new count whenever the interval has passed, so the unit now sets 1 µs,
in which journald cannot receive a burst. `systemd-analyze verify` of systemd 252 shows the setting for 1 µs, and none for 0. A running journald was not tested.
