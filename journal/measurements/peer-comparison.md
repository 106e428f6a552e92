# Comparing with etcd and ZooKeeper

## Problem

A ratio means something only if the other systems do the same work under the same faults, and lose no time to a poor
client. Most of a failover's cost can come from the client: how soon it retries, and where.

## One runner

`bench/` implements the drill's `System` and `Driver` interfaces instead of having a harness of its own, so scheduling,
fault injection and statistics cannot differ between systems. `drivertest` holds every driver to one contract: create,
fence, queue, handoff across a failover, and expiry of a crashed holder. Only lockcell's histories are checked, because the
checker relies on its revisions and on deduplication, which the other two lack.

## Clients

| Option | Assessment |
|---|---|
| The official clients' behavior | etcd drops the proposals that were forwarded to a dead leader, and the client waits for its timeout. ZooKeeper's Java client sleeps up to 1 s before it reconnects. Kept as the default profiles |
| Short client timeouts | Caused retry storms at full load in exploratory runs |
| A monitor in each process that polls the servers | Retries within one poll interval of an election, and otherwise only after a long timeout. Chosen for the tuned profiles |

The monitor favors the other systems: real workers are separate processes and could not share it, and lockcell's clients
have no equivalent. So does running them without TLS.

ZooKeeper has a protocol client of its own here. With `go-zookeeper/zk`, whose calls block, `sync` and its read would take two
round trips, and so would an acquire.

## Details that would have been unfair

These come from reasoning about the protocols; their effects were not measured separately.

- ZooKeeper has no upsert. Had shard state files been created by their first write, most fenced writes of a one-minute run
  would have cost it two commits. `dispatch` creates them during set-up, for every system.
- An etcd follower reports no leader during an election. The first monitor took that as a failure, which would move all
  26,000 watches at every failover. A follower now stays in service for 500 ms without a leader.
- An etcd watch resumes from its last event, which for a standby is the start of the run. The tuned client requests
  progress at each renewal.

## Machine time

Preloading a million files takes 23-38 s in lockcell, so one drill measures all faults and loads after one preload, each
with new sessions. A collapsed system must not consume the schedule. The first limit interrupted the runner, which
discards the history: a slow ZooKeeper run lost two finished measurements, and the table showed their p99 as 0. The runner
now has `--script-timeout`, which keeps the history, and a measurement without operations is infinite.

A peak search in one cluster would be faster, but an overloaded step leaves a backlog and compaction debt for the next.
Each rate gets a new cluster.

## The failover settings cost etcd throughput

`peak` gave etcd the settings that were tuned for failovers, and it then completed almost nothing at 20,000 writes a second. The
suspect was the monitor, which polls every member every 10 ms from each of 16 processes. Each row is one run on the same five
4-core machines, whose hosts were busy (2-36% steal). A cell gives the p99 in ms and the cores.

| Route | Poll (ms) | Timers | 5,000 writes/s | 10,000 | 20,000 |
|---|---|---|---|---|---|
| Leader | 10 | Short | 153; 5.8 | Collapsed | Collapsed |
| Leader | 1,000 | Short | 138; 3.9 | Half unfinished | Collapsed |
| Leader | 10 | Default | | 684; 6.3 | Collapsed |
| Leader | 1,000 | Default | | 277; 4.3 | Collapsed |
| Followers | 1,000 | Default | 38; 6.2 | 97; 7.7 | |
| Round robin | None | Default | 52; 6.2 | 160; 7.9 | 592; 10.1 (with default `GOGC`) |

The polls cost etcd two cores, but the collapse came from the route: one member received every request. `peak` now spreads
them over the followers, which sustained 7,071 writes a second under 50 ms here. With 16 connections instead of 256, round robin
had a p99 of 291 ms at 20,000. A closed-loop client with few connections and no latency limit therefore reports a far higher rate
than this search, which requires a p99 under 50 ms.

The failover comparison has four worker processes, and does not depend on the polls. With 750 workers and 8 kills, the p99 was
237 ms at a poll interval of 10 ms and 225 ms at 50 ms.

## Open

The tuned server values come from exploratory runs; ZooKeeper's log counts and retry delay are unmeasured additions.
Whether `serve.route=leader` or
`follower` is better for etcd has to be measured on separate machines, for each fault.
