# The primary sizes the slices of a backlog of expiries

**Problem.** After a third of 400,000 sessions crashed, their locks moved within 15.7 s, and the target is 14. A slice removed 157 sessions in 2 ms, and the next
waited 7 ms for its commit and for the backups. The replicas were idle for two thirds of the time.

**Options.**

1. A larger fixed budget. Eight times the budget had given 12.3 s, but a p99 of 110 ms. A unit of work takes 1 to 5 µs, depending on what the sessions own.
2. A budget that grows with the lateness of the earliest expired session. This needs no new field, and was built first. At four budgets a backup needed 36 to 48 ms
   for a batch of takeovers of shards. It also took any jump of the clock for a backlog.
3. The primary times its own application of each slice, and puts the number of budgets into the next entry.

**Decision.** The third. The count grows by one for each slice that leaves due work, up to 8, and falls at once to what fits 6 ms. The time runs from the commit, so
a long round trip does not shrink the slices. States before format 6 ignore the field.

Two more changes shorten the wait for a lock:

- The removal of a session looked up its lease record only to learn its hash, which was two fifths of its time. The table now keeps that hash.
- In an enlarged slice, a session whose locks nobody awaits is only marked as ended, with the record that a large session already had, and is removed after the others.
  An index of the sessions with waiters would cost every contended acquire, and a cursor in memory would differ after a restart.

**Measurements.** The method is that of [million-shards](million-shards.md), with 1,500 clients. Each crashed session held one lock with a waiter. The clients renewed
at nearly the same time, so the first expiry came 7.5 to 11 s after the crash.

| Version | Sessions a second | Last takeover, s | Probe's p99, ms | Steal |
|---|---|---|---|---|
| Fixed budget | 17,000 | 15.7 | 81 | 13% |
| Slices of 10 ms | 50,000 | 13.8 | 27 | 2% |
| Slices of 6 ms, without the lookup | 56,000 | 14.0 | 19 | 0% |

In the last run the first expiry came after 11.5 s, so the backlog took 2.4 s. The cores were then idle for 90% of the time, because a slice still waits for every backup.

The drill `mass-expiry` ran with five voters and TLS on 12 cores. With the second version it took 15.6 s, with a p99 of 108 ms, while a third of the cores was stolen.
Only 47,000 of its 133,000 sessions have a waiter, which led to the order above. With the last version and that order it took 13.8 s, and missed its p99 of 50 ms with 84.
Each figure is from one run.
