# One round of the planner makes many commands

**Problem.** A group of 1,000,000 shards on 60,000 workers took 81 to 147 s to assign. Each round of the planner rebuilt the view of
every worker and its heaps, and then made at most 1,024 assignments. While the shards of crashed workers were being prepared, each round
also sorted and visited all of those shards.

**Options.**

1. Keep the views and the heaps between rounds, and update only what has changed. A worker's rank depends on the lease clock, on the shares
   of all workers and on the failures of its shards, so nearly every rule would need a second, incremental form. The failure rules are to be
   replaced, and this was not built.
2. Let several commands of one plan be in flight. The state refuses a command whose epoch is outdated, and each command changes the epoch,
   so this needs a new state format. It would also put two commands into one entry, which other requests then wait for.
3. Let a round make as many assignments as it visits workers and shards, and send them one command at a time.

**Decision.** The third. The cost of a round is then constant for each assignment, and no rule of placement has changed. The planner continues a
round only if the group's epoch has changed by an assignment and not by an operator, and only within 200 ms of the previous command.
Otherwise it drops the rest and plans again. The state still validates each assignment. A group with at most 1,024 workers and
flagged shards is planned as before.

Three smaller changes go with it:

- The workers are read in pages of 1,024, so the applier no longer waits for all of them.
- An unchanged group is planned again after 16 µs for each worker, and at least 200 ms. With 60,000 workers, a missed renewal is thus
  noticed up to 1 s late, out of the 6 s that the next owners have to prepare.
- The default limit of concurrent moves is 2% of the shards. At 256, draining a third of a million shards with preparations of 3 s
  takes over an hour by calculation, and at 20,000 about a minute. Groups that exist keep their limit.

**Measurements.** These are the seconds spent in `Planner.Plan`, on three cores of a machine that other programs kept full. The benchmark's store
is a B-tree in memory, so its times for applying are not those of a member.

```sh
go test ./internal/core/planner -run xxx -bench LargeGroup -benchtime 1x
```

| Phase | Before, one run | Rounds of many commands, one run | Also without searches for workers, one run |
|---|---|---|---|
| First assignment | 50.0 | 8.3 | 9.4 |
| 20 idle seconds | 3.9 | 0.8 | 1.2 |
| A third of the workers crash | 221.6 | 13.2 | 8.2 |

The last change, which finds a worker in a map and in a dense slice of IDs, helped only in the crash. The other differences between
the last two columns are probably noise. Most of the remaining time is cache misses in the heap of receivers and in reading back the changed shards.

**Not done.** One change to a large group still costs a round of about 40 ms. The expiry of the crashed sessions still has a fixed budget for
each entry, and writes several records for each shard.
